# No task of `mpirun` printed the result once its first host was replaced

**Found by** a model that wrote none of the code, testing the operator's tools. Another saw the log fall silent under `srun`.

**How it showed.** The first host was drained, and one that was started by hand took its place. The common log had no more lines, and `mpirun` exited with 0 and no result.

**Cause.** Tasks left the log to place 0, and the result to the lowest member. Neither need be one of them.

**Fix.** Each machine reports whether it shares a log. The two lowest members that do are the speakers of an attempt, and the lowest prints the result. A host with `--join` always has a log of its own.

**Cost.** A few bytes in each report and directive.

**Test.** `the_tasks_of_a_starter_keep_their_log_and_print_the_result_after_their_first_is_replaced`.
