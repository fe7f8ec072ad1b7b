# Old outputs that differed between hosts refused a new job

**Ended:** the user [now names](../a-job-is-a-list.md) what a job writes, with `--output`, so nothing guesses who wrote a file. What follows is how it stood before.

**Fixed** for wrappers. Inside MPI it stays **open** for an output that has been read since it was written.

**Found by** a model that wrote none of the code. [Comparing the hosts' inputs](W9-hosts-with-different-inputs-ran-as-one-job.md) had caused it.

**How it showed.** A solver's argument named its output, and each host still had its own from the last job. If a wrapper computed the name, or the solver joined inside MPI, the new job exited with 2.

**Cause.** Such a file is found only when the ranks join. They may have read it by then, so it counted as input.

**Fix.** Two kinds of evidence replace that doubt. A file whose time of access is no later than its last write has not been read, provided that hashing it then moves that time. And where hosts differ in a file that is
still in doubt, a new job's ranks are started once more, this time with the file watched.

**Cost.** In that case the solver's work before the join is done twice. It is not counted as a restart.

**What stays.** Ranks of `mpirun` cannot be started again. If such an output has been read, or its disk keeps no times of access, nothing tells it from an input that was read before the join, and the job is refused. Judging at
the job's end was weighed: a solver may write its output only after `finish`, so that would refuse the same jobs after all their work. To watch the files from the library's constructor would take an inotify queue in every rank, and miss what a wrapper or Python reads before that. No fix was built.

**Tests.** `old_outputs_that_differ_refuse_no_new_job_though_a_wrapper_computes_their_name`, in `crates/cli/tests/end_to_end/shards.rs`, and `only_the_first_reading_after_a_write_passes_for_that`, in `crates/agent/src/sources/content.rs`.
Inside MPI: `old_outputs_that_nobody_has_read_refuse_no_new_job` and the expected failure after it, in `crates/c/tests/c_interface/inside_mpi.rs`.
