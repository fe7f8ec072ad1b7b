# A rank at its tracer was called stopped

**Found by** a model that wrote none of the code, testing solvers.

**How it showed.** The log called a rank suspended that only started threads.

**Cause.** The agent excused a stop at a traced call, but none at a new thread, a new program or a signal.

**Fix.** Any stop for a running tracer of ours counts as work, unless a signal has stopped the process.

**Test.** `test_a_rank_that_waits_for_its_tracer_is_not_called_stopped`.

**Cost.** Three more reads in `/proc` for a rank that is found at a stop.
