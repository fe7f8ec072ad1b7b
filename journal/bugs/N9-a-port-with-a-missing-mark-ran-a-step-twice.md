# A port with a missing mark ran a step twice

**Found by** a model that drew ports with a quarter of their marks left out. 12 of 976 folders went wrong, and the manual listed that as a limit.

**How it showed.** A port adds a plain `once` before an old one, and resumes a folder of `30f970d` or earlier whose commit follows the old one. The new step is skipped in its place, and the old one runs again, with status 0.

**Cause.** Those commits count steps and do not name them, so that port [has a sound twin](../steps-are-functions.md#old-folders) with the same calls.

**Fix.** Both twins are refused, with the folder whole, where the mistake is possible: the solver arrives by skipping an unmarked single step, and another single step, a `write` or a checkpoint follows. `HASHFERRY_TRUST_PORT=1` goes on.
That is narrower than refusing every commit between sections.

**What failed.** At first only a `once` was checked. A model that tested the fix put a `write` in between, and got 400 for 200.

**What it cost.** Six of the stored folders, all with sound programs, need that setting for one launch.

I looked for a narrower rule. In each of the six, both steps change state and have no result, which is exactly what the wrong twin does.

**A step behind the checkpoint.** A port that moved a step behind the commit's checkpoint ran it twice. To refuse every commit at a checkpoint would refuse nearly every finished folder. But the steps that follow those
only read. So the single steps after such a commit now run with no cut between them, and are refused if one has changed a part. One more stored folder needs the setting for that.

**The refusal was dropped, and put back.** It stops eight stored folders whose ports follow the manual, and which `396046d6` opens. For a while they opened unaided, with a line in the log. The moved step then gave 8 for 4 again, with status 0, which is worse.
No rule has both. The old `once(a); once(b)` and the old `a; once(b)` leave the same commit after one step, and the sound port of the first makes the same calls as the unmarked port of the second.
To run the program again from its top would tell them apart, but repeats all the work that the folder holds.

**What remains.** A step that is moved to before that checkpoint is skipped, and an unmarked one there may return a later value. The first has the faithful port of `x *= 2; checkpoint` for its twin, and
the second that of `y = x; checkpoint`. The calls and the commit are the same, so no rule can take one and refuse the other.

**Tests.** `a_stored_folder_that_names_no_steps_goes_on_only_if_its_port_is_vouched_for`. Since `3d998152`, every such commit is refused without the setting, which covers the step that is moved to before the checkpoint too.
