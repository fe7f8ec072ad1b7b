# A skipped step neither returns nor moves another iterator

This bug is open.

**Found by** a model that wrote none of the code, testing Python solvers through kills. `94b79f1` has it too.

**How it showed.** A function returns "converged" from within a loop of steps, and "gave up" after it. A resumed run skips the finished loop, and publishes "gave up".
And `zip(world.steps(3), batches)` pairs step 1 with the first batch after a resume. A second model found that the `else` of a loop that was left by `break` runs too.
All end with status 0. The manual showed `return` and `zip`, and warned of neither.

**Cause.** Where a function stands, and where an iterator stands, are state that nothing declares. C, C++ and Rust have the same hole.

**Why it has no fix.** To reach the `return`, a resumed run would have to run the last step again, which applies it twice. To move the other iterator, it would have to hand out
steps that are done. What is left is a refusal, and the library cannot tell these programs from sound ones: one that returns the same thing both ways, or one that
zips the steps with `batches[done.value:]`. Both follow the manual and work. No refusal was built.

**What was done.** The manual now says so, and shows the way round: put the function in a `once`, and index by the step. `test-resume` finds both mistakes.

**Tests.** `python/tests/test_skipped_steps.py` has all three as expected failures, and both remedies.
