# A new layout dropped a whole local save

**Found by** a model that held the manual against the earlier promises.

**How it showed.** Every part of a local save was there, and the job still went back to its commit, by up to 15 minutes. It took a crash during a drain, or a restart just after a lost host had returned.

**Cause.** The next attempt left the drained host out at once. And ranks followed their save only into a layout with as much memory, which that of a take-over is not.

**Fix.** Both moves now wait for the save's commit. A host that asks to leave stays a member after a failure. Ranks follow a whole save wherever they still fit, commit it at once, and move then.

**Cost.** One more attempt, and the save's copies.

**Tests.** `a_crash_during_a_drain_keeps_the_local_save` and `a_machine_that_returns_gets_its_ranks_only_once_the_others_local_save_is_committed`, in `crates/protocol/src/simulation/local_saves.rs`. Both failed before.
