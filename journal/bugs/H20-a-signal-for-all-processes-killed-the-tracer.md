# A signal for all processes killed the tracer

**Found** while the tracer got its workers, whose wake-ups were lost.

**How it showed.** `SIGTERM` ended a tracer, and so killed its rank. A batch system that signals every process would leave no time for a last commit.

**Cause.** The tracer blocked all signals, and its next call let them all in again.

**Fix.** The two calls have changed places. It costs nothing.

**Test.** `test_a_tracer_outlives_a_signal_for_all_of_a_jobs_processes`.
