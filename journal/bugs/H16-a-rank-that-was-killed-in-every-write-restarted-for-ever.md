# A rank that was killed in every `write` restarted for ever

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** With `--max-restarts 2`, there were 88 restarts in 25 s.

**Cause.** Each attempt makes the commit that opens a `write` anew, at the same place. The leader took any commit of a solver with steps for progress.

**Fix.** Rank 0 says that the solver has steps only before a cut whose count of ended steps is above that of the commit it resumed from. That costs one short message for each cut.

**Test.** `test_a_job_that_dies_in_every_write_gives_up`.
