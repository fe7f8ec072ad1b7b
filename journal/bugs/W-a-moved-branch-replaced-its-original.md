# A branch that was moved replaced its original

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** A copy of a job's folders grew by a step of its own. It was then moved, and launched with no commit. One of two hosts was given it by mistake, and the other the original.
The original was overwritten, and its circuit had the copy's step.

**Cause.** The ledger held only the last [branch](L-a-copy-that-ran-on-replaced-its-original.md). A branch with no commit refused no folder, since some of its own may not have stored it yet. So the second move hid the first.

**Fix.** The ledger also holds the branch's parent: the last one before it that had a commit. Until a branch has a commit, it takes only folders that are on it or on its parent. The rule only adds refusals.

**Cost.** A sixth frame in the ledger, with one more epoch. No more writes.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `nor_does_one_that_was_then_moved_and_has_made_no_commit_since`, and for what must still work, `nor_are_later_moves_of_a_job_that_is_on_a_branch`.
