# A failed launch closed an Objective

**Found by** a model that wrote none of the code, testing the connectors in 0.3.0.

**How it showed.** After a `BudgetError` or Ctrl-C in `pool_slopes` with over 1,024 candidates, every call said `the objective is closed`.

**The cause.** So many candidates take a new launch, which ends the old job first. Having no job was taken for being closed.

**The fix.** Only `close` closes it. With no job, the next build launches one.

**Test.** `test_it_outlasts_a_launch_that_fails`.

**Cost.** None.
