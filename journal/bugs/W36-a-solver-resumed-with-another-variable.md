# A solver resumed with another variable

**Found by** a model that wrote none of the code, reading the manual's caveats. **It is still open.**

**How it showed.** `COUPLING=0.5` went on from 0.3, and gave 47.8 for 50 with status 0 and no word.

**Cause.** No system call shows that a program reads a variable.

**What was done.** Rank 0's cut holds a hash of each variable, but for those that shells, schedulers and MPI set anew. If one has changed, and its name stands in the user's code, the log names it. That is a warning, and no fix.

**The attempt that failed.** The same rule was built as a refusal. Of 30 real changes, 11 went unseen in place of 15. But it refused 17 sound jobs in the tests of opened and own files alone, which steer a solver or stage its deck by a variable, as the manual allows.
A variable that stops a job and one that is its coupling show the same calls and the same code. Each such launch would need `--accept-changes`, which also waves through every edited file. A refusal needs a way to name variables that do not count.

**Tests.** `test_a_variable_that_has_changed_is_named_if_the_solver_has_its_name`. `test_a_variable_that_the_solver_reads_may_not_change` is expected to fail.

**Cost.** Each variable's name and 9 bytes in rank 0's cut, and one more reading of the user's code when some variable differs.
