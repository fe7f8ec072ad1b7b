# A whole commit needs `--accept-loss`

**Found by** the simulation's random moves, and noted by a model that read the list of known bugs.

**How it showed.** Disks were lost while some folders had no vote. A launch on all hosts then exited with 1 for lost folders, though the last commit was whole.

**Cause.** It took half of the folders, with their votes, to rule out a later commit. A folder that was away when another joined may have been replaced, so it does not count.

**Fix.** The ledger's ninth frame says how many members the fence's attempt had. Only those have had a part in a commit since. So the job goes on if the missing ones are under half of the list, and most folders still have a record.
Without that second condition, two groups of members could each go on in turn.

A fence that only some have stored can be overlooked by others. So the ledger also has the last one that all are known to have stored. While the two differ, folders that have missed the older do not count, and the next attempt sets the fence anew.

| who counts as a member that is here | random moves that stop |
| --- | --: |
| before | 65 of 30,000 |
| a first attempt, which was taken back: those with a vote, once enrolled | 6 of 4,000 |
| the same again, with the second condition | 53 of 12,000 |
| all that have adopted the fence's record, enrolled or not | 0 of 12,000 |

So most stops came of an enrolment that was cut short, which both earlier attempts had left out.

**Cost.** A few bytes in the ledger. A fence of an earlier release has no count, and keeps the old rule until the next one. As before, a snapshot beside a lost disk can undo a commit.

**Tests.** `a_whole_commit_resumes_though_disks_are_lost_while_a_folder_has_no_vote` was an expected failure, and `a_replaced_disk_does_not_make_a_lost_majority_pass_for_a_minority` guards the other side. Both are in `crates/protocol/src/simulation/votes.rs`. The random moves no longer forgive such an exit.

## It went back past a whole backup

A model that wrote none of the code, testing restores, put a backup of two hosts over a shared folder of four. `--accept-loss` then went to round 0. Each machine offered only the newest commit of its own and its inherited folders, so none named the backup's. Now each folder's is tried.
`the_flag_goes_back_to_a_backup_that_lies_beside_the_folders_of_added_machines`, in `backups.rs`, failed before.

## A grown job whose pair is gone at its launch

This is open. Its steps are dealt out over the ranks, so with both copies a part of them is gone, and no rule of recovery can bring that back. It takes [a third copy](../building-again.md#grown-steps), which was not built.
The error now says that the option gives up results and grown steps, before the user gives it.
