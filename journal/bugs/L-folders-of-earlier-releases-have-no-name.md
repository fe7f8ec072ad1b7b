# Folders of earlier releases have no run's name

**Fixed** where the folders prove it. The rest is **open**, and no fix is possible.

**Found by** the model that gave runs their names, as a limit.

**How it showed.** Most hosts had the folders of another run of the job, and one had the job's. The other run won if it had been launched more often, and the job's folder was overwritten.

**Cause.** Those releases cut a ledger's line of commits whenever all machines met, and 0.1.0 kept none. A commit from before the line's start was taken on trust.

**Fix.** A nameless folder is refused if its reported commit lies beyond the line's start, at the same P. It cannot have led there. So a run that has done less no longer replaces one that has done more.

**What failed.** The first fix refused every nameless folder that the line did not reach and that had promised no later epoch. A model that tested it found two sound hosts turned away: one that had missed 33 attempts, and one that
a spare had replaced under the release.

**Why the rest stays.** Such a replaced folder holds an older epoch and an earlier commit, with random ids that no other folder remembers. So does a folder of another run that has done less. The first must catch up, so the second cannot be
refused. The first commit after an upgrade names the run.

**A backup that was tried.** A model that tested restores resumed folders of 0.1.0 once with no commit, and gave one host an older backup that had been launched more often. That replaced the two originals, since no reported commit was
on their disks. The first fix counted such a commit as reported once a later attempt had resumed from it. A tried backup on most hosts still won over a folder that had not been resumed, and over any if the backup had
made commits: on the real programs, a job at round 3,757 resumed from 1,546 without a word. Now a folder with no reported commit and no commit under a name is taken to have reported the one that it holds, in both checks. The guess about resuming is gone.
A model that wrote none of the code, testing upgrades, showed that one host was enough if the backup had been tried with this release. The same rule refuses that.

**Cost.** A host that stored a commit alone under 0.1.0, and was taken over, holds the very same ledger. If it has not caught up before the upgrade, and the others' line shows the gap, it is refused. So is a host that stored a job's first commit alone
under the other two releases. A model that read the first fix foresaw this. No rule can tell the two apart, so the message says which commit is in doubt and when its folder is not needed. Nothing is destroyed.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `nameless_folders_of_two_runs_are_refused_and_one_that_was_only_away_is_not`, `a_nameless_folder_that_a_spare_had_replaced_catches_up`, `nor_such_folders_that_have_since_been_resumed_with_no_commit`,
`nor_does_a_tried_backup_on_most_hosts_replace_such_a_folder`, `nor_does_one_on_a_single_host_that_was_tried_with_this_release`, `nor_does_one_that_has_made_commits_and_is_still_behind` and `the_job_goes_on_once_that_folder_is_moved_away`. The expected failures are
`known_issue_a_nameless_folder_gives_way_to_a_majority_of_a_run_that_is_further_on`, `known_issue_a_folder_of_the_oldest_release_that_stored_a_commit_alone_is_refused` and `known_issue_so_is_one_that_adopted_it_alone`.
