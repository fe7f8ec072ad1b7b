# A part that is freed within a later step bars a resume

This bug is gone: Rust and C [refuse the first run](../steps-are-functions.md#what-a-second-model-found), and Python keeps the part. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python and C++ solvers through kills. `94b79f1` has it too.

**How it showed.** A variable is declared before a loop, and step 2 sets its name to `None`. The first run accepts that and commits. Every resume is refused.

**Cause.** A resumed run skips the step, so it comes to the place of the commit with a part that the commit lacks.

**What failed.** The commit lists freed variables by name and place, so `settle_parts` was made to drop such a one from the state on arrival. The finder's program then
resumed with the right answer. But one whose steps ask `if warm_up is not None` published 404 for 204, where it had been refused. Whether the solver still has
the handle is state that nothing saves, and asking does not touch the part, so a guard on later borrows would not see it. The attempt was undone.

To refuse the first run instead was not built. It would break programs that work today: one that lets go of the part between steps as well resumes from any later commit.

**What was done.** For a small variable, the refusal names the cause and the remedy, and the manual has the rule. The folder stays whole: free the part
between steps as well, before the place of the commit, and resume with `--accept-changes`.

**Tests.** In `python/tests/test_freed_parts.py`, the case `dropped` is an expected failure, and `dropped-and-looked-for` guards against the failed fix.
