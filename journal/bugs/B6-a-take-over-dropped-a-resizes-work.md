# A take-over dropped a resize's saved work while its hosts were only away

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it showed.** A job on five hosts grew from 6 ranks to 15, and had logged `count saved at round 52`. Two hosts that keep each other's ranks were paused for 8 s. The other three took over, and began the build again from the
old commit. Without a resize the job waits, and so does `94b79f1`. The old commit stayed whole, and no answer was wrong.

**Cause.** An old rank is copied to the keepers of the new rank of its number, so after growth the first hosts hold all of the old commit. The leader found that whole, took the provisional ranks that were away for lost, and the seal dropped the rest.

**Fix.** While a machine is away, and the members hold some ranks of the provisional commit but not all, the job waits as it does for a recorded commit. If they hold none, the file is left from a resize that was given up, and is passed over.
With every machine present, the job goes on from the old commit as before. No format changes.

**Cost.** Such a job needs one of the pair back, or spares in their place.

**What it missed.** A take-over could wait for [a commit that had been dropped](B6-a-returning-host-drops-a-resizes-work.md), and [ranks that could not be read](L5-unreadable-work-of-a-resize-was-dropped.md) counted as lost. Both are fixed.

**Tests.** In `crates/agent/src/simulation/resizes.rs`: `a_trial_waits_for_a_pair_of_machines_that_is_away`, which fails without the fix, and `a_trial_that_was_given_up_does_not_hold_up_a_take_over`.
