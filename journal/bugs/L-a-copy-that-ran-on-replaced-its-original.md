# A copy that had run on replaced its original

**Found by** models that wrote none of the code, testing the names of runs. One showed it at a launch, and one in a running job.

**How it showed.** A job's folders were copied, and the copy made other steps. A host was then given the copy's `--dir`. If the job had made no commit since the copy, the copy's
commits looked like its continuation. The job took them, and its own folders were overwritten. A running job let such a copy in if that had run on fewer hosts.

**Cause.** A copy keeps the run's name, and nothing recorded that an attempt had left the original folders behind.

**Fix.** An attempt that goes on from copies, with under half of the folders sound, begins a *branch*. Its epoch goes into a fifth frame of the ledger. Once the branch has a commit, an older
folder that is not on it, and is no copy itself, is a stranger: a launch is refused, and a running job turns the one host away. A backup from before the branch is known for a copy, and still catches up.
A take-over that has a sound folder begins no branch.

**What failed.** A model that tested the fix found that a host which was away during a take-over by copies could not return, even if they were only `chmod`'s. So such a take-over began no branch, and the same model then lost an original
to it. The folders are the same in both cases. The refusal destroys nothing, so it is back, and `chmod` [no longer makes copies](H-sound-folders-passed-for-copies.md).

**Cost.** Up to 29 bytes in the ledger. After a job was moved, a host that still has its original folder must move that away, where it used to be overwritten.

**Left.** A clone of a snapshot leaves no trace, and so begins no branch. See [a disk that goes back](L6-a-disk-that-goes-back-votes.md), and the test `a_clone_of_a_snapshot_is_followed_if_it_has_every_commit_of_the_job`.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `a_copy_that_has_run_on_never_replaces_its_original_at_a_launch`, `a_copy_that_has_run_on_alone_is_turned_away_by_the_running_job`, `copies_that_have_taken_over_by_themselves_replace_no_original`,
and for what must still work, `a_backup_from_before_a_move_still_catches_up` and `a_move_is_refused_for_no_folder_whenever_the_power_fails`.
