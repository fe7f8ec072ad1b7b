# A whole commit needs `--accept-loss`

This is open.

**Found by** the simulation's random moves, and noted by a model that read the list of known bugs.

**How it shows.** Disks are lost while some folders have no vote. A launch on all hosts then exits with 1 for lost folders, though the last commit is whole.

**Cause.** It takes half of the folders, with their votes, to rule out a later commit. A folder that was away when another joined may have been replaced, so it does not count.

**What was tried.** Each member noted, with its enrolment, how many members the fence's attempt had. Only those have votes, so the job could go on whenever the lost ones among them were under half of the list.
That mends the plain case. But 6 of 4,000 random moves still stopped, against 65 of 30,000 before, which is no clear gain. It also lets as few as one folder vouch for the last commit, and that one may be a snapshot.
A refusal would have become a silent loss there, so I took the change back.

**Elsewhere.** The advice for a grown job whose pair is away at its launch was `--accept-loss`, which does nothing while hosts are away. It now says to bring one back, and the log says that the option gives up grown steps.

**Test.** `known_issue_a_whole_commit_resumes_though_disks_are_lost_while_a_folder_has_no_vote`, in `crates/protocol/src/simulation/votes.rs`.
