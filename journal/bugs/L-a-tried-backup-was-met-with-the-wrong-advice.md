# A tried backup was met with the wrong advice

**Found by** a model, in the work on [tried backups](L-folders-of-earlier-releases-have-no-name.md).

**How it showed.** A stopped job's folders were copied, and the copy was launched and made no commit. One host was then given the copy. The launch exited with 1, said that the last commit could not be recovered, and advised `--accept-loss`.
Nothing was lost, and moving that one folder away was enough.

**Cause.** A launch of copies moves their fence. Beside such a folder, the job's own pass for ones that were replaced, and have no vote.

**Fix.** If half of the folders lack a vote only for that, and hold the newest commit, the message names the folders with the fence and says to move them away if they are from a backup.
The refusal stays, since folders that spares had really replaced look the same, and the spares may have held a later commit.

**Cost.** None.

**Test.** `a_tried_backup_that_takes_the_votes_of_the_jobs_folders_is_named_as_the_one_to_move_away` in `crates/agent/src/simulation/votes.rs`.
