# A port with a missing mark ran a step twice

**Found by** a model that drew ports with a quarter of their marks left out. 12 of 976 folders went wrong, and the manual listed that as a limit.

**How it showed.** A port adds a plain `once` before an old one, and resumes a folder of `30f970d` or earlier whose commit follows the old one. The new step is skipped in its place, and the old one runs again, with status 0.

**Cause.** Those commits count steps and do not name them, so that port [has a sound twin](../steps-are-functions.md#old-folders) with the same calls.

**What was tried.** Both twins were refused, with the folder whole, where the mistake is possible: the solver arrives by skipping an unmarked single step, and another single step, a `write` or a checkpoint follows.
So was a single step that changed state after a commit at a checkpoint, since a port may have moved it there. `HASHFERRY_TRUST_PORT=1` went on.

**Why that was undone.** It refused eight stored folders whose ports follow the manual, and which `396046d6` opens. In each, the steps do exactly what the wrong twin's do, so no narrower rule exists.
The setting also asked for a word that `--accept-changes` had already given. To run the program again from its top and compare would tell the twins apart, but repeats all the work that the folder holds.

**Now.** The folders open unaided, and the log says when a commit lies between two single steps. That brings the wrong answer back for a port that lacks a mark or moves a step, so the bug is open.

**Two more twins.** A step that is moved to before that checkpoint is skipped, and an unmarked one there may return a later value. The first has the faithful port of `x *= 2; checkpoint` for its twin, and
the second that of `y = x; checkpoint`. The calls and the commit are the same, so no rule can take one and refuse the other.

**Tests.** `stored_folders_go_on_before_a_single_step_that_changes_state` and the two after it, of which the last is an expected failure.
