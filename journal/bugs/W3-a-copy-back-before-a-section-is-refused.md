# A result that is copied back before a section is refused after a resume

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

This bug is open. `94b79f1` resumes such a program rightly.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it shows.** A program runs `guess[:] = point.value` after its steps, where `guess` was the variable's first value, and a `once` or a loop follows. Each resume is refused, with the advice to use `.value` or a deep copy.

**Cause.** A change to a [stale object](W3-resuming-swaps-a-variables-object.md) passes for a copy only if it is checked outside all steps, which is at a checkpoint or the end.

**What failed.** The check was also made before each outermost section. The program then resumed. But one that repeats its step's `guess += 1` there gave 2 for 4, where it had been refused.
Both leave the same bytes, and both may read `.value`, so nothing tells them apart. The refusal was kept.

**Tests.** `test_a_result_may_be_copied_back_before_a_section` is expected to fail. The case `a_change_is_repeated_before_a_section` must stay refused.
