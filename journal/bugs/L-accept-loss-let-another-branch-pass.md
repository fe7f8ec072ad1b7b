# `--accept-loss` let another branch replace the job

**Found by** a model that read the fix for [tried backups](L-folders-of-earlier-releases-have-no-name.md). It was then shown in the simulator, with ledgers set by hand, and not on the real programs.

**How it showed.** Most hosts had a copy that was behind the job and had been launched more often. The job's own folder had promised as late an epoch, as launches leave it that get no further. Under `--accept-loss` the copy won.

**Cause.** The option lets a folder follow an attempt that went back and was cut short. That exception returned at once, and so skipped the check of branches. The reader saw it for folders with no reported commit; it held for all.

**Fix.** The exception waives only the commit that is left out. Branches are still compared. An attempt that really went back is on the folder's branch, or on a new one whose parent that is, and passes as before.

**Cost.** None.

**Test.** `accepting_a_loss_does_not_let_another_branch_pass_for_an_attempt_that_went_back` in `crates/agent/src/simulation/votes.rs`.
