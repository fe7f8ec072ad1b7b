# Folders of earlier releases have no run's name

**Fixed** where the folders prove it. The rest is **open**, and no fix is possible.

**Found by** the model that gave runs their names, as a limit.

**How it showed.** Most hosts had the folders of another run of the job, and one had the job's. The other run won if it had been launched more often, and the job's folder was overwritten.

**Cause.** Those releases cut a ledger's line of commits whenever all machines met, and 0.1.0 kept none. A commit from before the line's start was taken on trust.

**Fix.** A nameless folder is refused if its reported commit lies beyond the line's start, at the same P. It cannot have led there. So a run that has done less no longer replaces one that has done more.

**What failed.** The first fix refused every nameless folder that the line did not reach and that had promised no later epoch. A model that tested it found two sound hosts turned away: one that had missed 33 attempts, and one that
a spare had replaced under the release.

**Why the rest stays.** Such a replaced folder holds an older epoch and an earlier commit, with random ids that no other folder remembers. So does a folder of another run that has done less. The first must catch up, so the second cannot be
refused. 0.1.0 noted no reported commit, so its folders are refused only where half have never promised the newest epoch. The first commit after an upgrade names the run.

**A backup that was tried.** A model that tested restores resumed folders of 0.1.0 once with no commit, and gave one host an older backup that had been launched more often. That replaced the two originals, since no reported commit was
on their disks. So a commit of an earlier release now counts as reported once a later attempt has resumed from it. This only adds refusals, and costs no write.
If nothing has resumed from it, a tried backup on most hosts still wins: the folder looks like one that had stored a commit alone and was then taken over, which must catch up.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `nameless_folders_of_two_runs_are_refused_and_one_that_was_only_away_is_not`, `a_nameless_folder_that_a_spare_had_replaced_catches_up`, `nor_such_folders_that_have_since_been_resumed_with_no_commit`, and the expected failures
`known_issue_a_nameless_folder_gives_way_to_a_majority_of_a_run_that_is_further_on` and `known_issue_such_a_folder_gives_way_to_a_tried_backup_on_most_hosts`.
