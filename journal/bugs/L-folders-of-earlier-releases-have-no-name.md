# Folders of earlier releases have no run's name

**Fixed.** A nameless folder gives way only to a proven descendant. The last sections have that rule, and the earlier ones the guesses that it replaced.

**Found by** the model that gave runs their names, as a limit.

**How it showed.** Most hosts had the folders of another run of the job, and one had the job's. The other run won if it had been launched more often, and the job's folder was overwritten.

**Cause.** Those releases cut a ledger's line of commits whenever all machines met, and 0.1.0 kept none. A commit from before the line's start was taken on trust.

**First fix.** A nameless folder was refused if its reported commit lies beyond the line's start, at the same P. It cannot have led there. So a run that has done less no longer replaces one that has done more.

**What seemed to fail.** A draft of that fix refused every nameless folder that the line did not reach and that had promised no later epoch. A model that tested it found two sound hosts turned away: one that had missed 33 attempts, and one that
a spare had replaced under the release.

**Why the rest stayed.** Such a replaced folder holds an older epoch and an earlier commit, with random ids that no other folder remembers. So does a folder of another run that has done less. I took it that the first must catch up, so that the second cannot be
refused. The first commit after an upgrade names the run.

**A backup that was tried.** A model that tested restores resumed folders of 0.1.0 once with no commit, and gave one host an older backup that had been launched more often. That replaced the two originals, since no reported commit was
on their disks. The first fix counted such a commit as reported once a later attempt had resumed from it. A tried backup on most hosts still won over a folder that had not been resumed, and over any if the backup had
made commits: on the real programs, a job at round 3,757 resumed from 1,546 without a word. Now a folder with no reported commit and no commit under a name is taken to have reported the one that it holds, in both checks. The guess about resuming is gone.
A model that wrote none of the code, testing upgrades, showed that one host was enough if the backup had been tried with this release. The same rule refuses that.

**Cost.** A host that stored a commit alone under 0.1.0, and was taken over, holds the very same ledger. If it has not caught up before the upgrade, and the others' line shows the gap, it is refused. So is a host that stored a job's first commit alone
under the other two releases. A model that read the first fix foresaw this. No rule can tell the two apart, so the message says which commit is in doubt and when its folder is not needed. Nothing is destroyed.

**The exact rule.** That premise was wrong. To refuse a replaced folder costs one `mv`, and to overwrite another run's costs that run. Now a nameless folder is caught up only if the newest
folder's line of commits has the very commit that it holds, or a later one of the same attempt. An attempt has a random id of 64 bits, so that proves descent, and nothing that the folder holds is undone.

The prototype only added "the line does not reach its reported commit" to the old guess. Two ways to the same loss were left, and each now has a test:

| way | why the prototype missed it |
| --- | --- |
| The job's folder had been moved to another disk, and met another run's folders. | Copies were exempt, as backups that should catch up. A copy may be all there is of a job. |
| A backup was taken while the job ran. The job made more commits, a power cut took back its note that they were reported, and the backup was run beyond it. | It went by the reported commit, which the backup shared. |

**Its cost.** Three sound folders of earlier releases are now refused until they are moved away: one that a spare had replaced, a backup from before the start of the others' line, and one that
stored a commit alone and was taken over. The first commit after an upgrade names the run, and ends all this for the folders that take part.

**What is no loss.** A backup that holds the job's last commit, and has been run on, is a descendant, and the job follows it.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `a_nameless_folder_gives_way_to_no_majority_of_a_run_that_is_further_on`, `nor_to_a_backup_that_has_been_run_beyond_it`,
`a_backup_that_was_tried_replaces_no_folders_whose_ledgers_lack_the_reported_commit` and the four after it. For the cost: `nameless_folders_of_two_runs_are_refused_and_one_that_was_only_away_is_not`,
`a_nameless_folder_that_a_spare_had_replaced_must_be_moved_away` and `that_folder_is_refused_and_the_job_goes_on_once_it_is_moved_away`.
