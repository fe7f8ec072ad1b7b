# A new layout dropped a whole local save

**Found by** a model that held the manual against the earlier promises.

**How it showed.** Every part of a local save was there, and the job still went back to its commit, by up to 15 minutes. It took a crash during a drain, or a restart just after a lost host had returned.

**Cause.** The next attempt left the drained host out at once. And ranks followed their save only into a layout with as much memory, which that of a take-over is not.

**Fix.** Both moves now wait for the save's commit. A host that asks to leave stays a member after a failure. Ranks follow a whole save wherever they still fit, commit it at once, and move then.

**Cost.** One more attempt, and the save's copies.

**Tests.** `a_crash_during_a_drain_keeps_the_local_save` in `crates/protocol/src/simulation/local_saves.rs`, and one that is now `a_machine_that_returns_fetches_only_what_the_save_has_changed` in `moved_saves.rs`. Both failed before.

**It came partly back** with `cecc6a64`, for a host that returned and lacked the disk. [That is fixed](L22-a-build-was-dropped-while-every-disk-was-whole.md): such a host gets no ranks.

## What no schedule can keep

Two rows stay among the known bugs.

**Steps that suddenly grow.** In the expected failure, a cut holds the ranks up for 0.2 s, and steps of 0.1 s turn into steps of 9 s with no sign before. To risk only 10 s, at most 1 s may be unsaved when any step begins.
That takes a cut for each second of work, which is 17% of the run. A tenth pays for one in 1.8 s, which risks 10.8 s and the commit's own time.

**The 15 minutes.** A build's copies [cost 17 to 30%](../local-saves.md#the-arithmetic) of the time that made them, where the network limits it. Of that, 13 to 22% is for bytes that are copied once however rare the commits are. So any bound on what a lost machine costs passes the tenth there.
