# A crash while ranks moved dropped a resize's saved work

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it showed.** A resized job had logged `count saved at round 93`. A host died while it got its ranks back, and the build began again from the old commit. On local disks, a rank that was killed during
a take-over did the same. The old commit stayed whole, and no answer was wrong. `94b79f1` passes.

**Cause.** When a machine sealed its store, it dropped the ranks of the provisional commit that it was no longer to keep, and its new index freed their files. Their new keeper might not have stored them yet. Without one rank,
the whole provisional commit is void. The ranks of a recorded commit have always stayed until the attempt's first commit.

**Fix.** Those of a provisional commit do too. They stay in the index, at that commit, until the attempt has one of its own, provisional or not. The old commit's ranks are handled as before, and no format changes.

**Cost.** A machine holds the ranks that leave it until that commit, as it does outside a resize.

**Tests.** `a_trial_survives_a_power_cut_while_its_ranks_move`, in `crates/agent/src/simulation/resizes.rs`. The tester's scripts showed the bug on the real programs before the fix, and not after it.
