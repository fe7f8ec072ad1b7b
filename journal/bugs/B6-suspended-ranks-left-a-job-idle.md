# Ranks that were suspended in turn left a job idle

**How it showed.** Two ranks were suspended in turn, for about 15 s each. Afterwards the job stood still for 9 s, and said that its ranks had waited for a commit. One of 16 runs with turns of 3 to 15 s showed it.

**Cause.** After a commit that took over 9 s, the pacer lets the ranks run all that they may before it orders the next cut. It only reckons how long that is. A rank counts the time in which it was suspended as running, so it can have none left.

**Fix.** If a rank has waited for 1 s with no cut under way, it has run all that it may. Sooner than that, the word may be from before the commit. So such a job can still lose a second.

**Test.** `a_rank_that_waits_again_right_after_a_late_commit_soon_gets_an_order`, in `crates/protocol/src/pace_tests.rs`.
