# A second loop ran no step

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** `it = iter(world.steps())` was driven by `next` and left. After `it = iter(world.steps(5))`, the second loop ran no step, and the program printed 3 for 503 with status 0. As a retry after an
exception, it committed the half-done step too.

**Cause.** The new loop began within the old one's step. The assignment then dropped the old loop, which ended all that it held. A loop that had not been asked yet was ended with no complaint, and then seemed to have run out.

**Fix.** A loop that is ended in that way remembers it. To ask it for a step is an error, after which nothing is committed. Rust and C++ run a loop within one call, and C has no handle for one, so none can be asked after its end.

**Cost.** None for a program that was right.

**Tests.** The eight cases of `test_a_loop_that_has_ended_before_its_first_step_does_not_pass_for_empty` fail without the fix. So does `test_nothing_is_committed_after_a_retry_has_replaced_the_loop_that_raised`, on Python 3.10 and 3.12 to 3.14.
`test_a_loop_may_end_before_its_first_step` has what must stay allowed.
