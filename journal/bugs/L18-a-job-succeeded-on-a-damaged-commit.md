# A job reported commits, and succeeded, on a damaged only copy

**Found by** a model that wrote none of the code, in [1 of 155 runs](L18-a-write-hid-that-a-file-was-cut-short.md#a-second-models-check). It was first put down to the time after the last look, and left.

**How it showed.** A data file of a job with one copy was cut short. The job reported two more commits and exited with 0, and its folder could not be resumed.

## The trace

That run's log is gone, so it was made again. `strace` delayed each `fdatasync` by 3 to 12 ms, and a script cut the data files as the k-th sync of the ledger began, for every k.
The job had 9 points and `--commit-every 1`. Of 56 cuts, 13 ended with 0 and a lost folder. Three of those had two reports after the cut.

A member asks for its next sync as soon as the last is done, and before the leader has proposed. So the disk's thread runs `Sync(n)`, `Sync(n+1)`, `Record(n)`, `Record(n+1)`, and only a sync looked at the files.
The window was two records long, and then lasted until the exit. The first run fits that. It also fits the second window below, and nothing is left to tell them apart.

| window | fix |
| --- | --- |
| From the look before a vote to the report | An only copy is looked at before and after each record. Ranks that wait at the cut mend it, and the record is then made again. If they have gone on, a damaged cut replaces no whole commit. |
| A cut that was *known* to be damaged was reported, if the last commit was damaged too. A test logged 20 such commits after the line that said that the job could not be resumed. | It is still recorded, or the ranks would be held back before they reach an image that can mend it. It is not reported, and a stop orders another. |
| A job that finished never asked whether its last commit was whole, even if its log had said that it was not. | The leader has every member look once the ranks have ended. On damage the job prints its result, and exits with 1. |
| An agent looked again as it ended, and dropped what it found. | That counts too. |
| A look judged the last commit that was settled, though the ledger might hold a later one. | It judges the one in the ledger. |

With the fix, the same 56 cuts gave no lost folder with status 0, and no report on a lost one. The folder was whole after 43 of them, against 31. The other 13 ended with 1. They fell early in the build, and in those that were read the ranks had needed the cut bytes again.

A second script cut the files just before each `stat` of one data file, 28 in all. Without the agent's last look, the last two ended with 0 and a lost folder. With it, none did.

## What is left

A cut after the last `stat` cannot be seen. For a report, the leader's round trip follows that. For status 0, the printing of the result and the exit do, which took 5 to 43 ms in four runs under `strace`, at a load of 40 on 32 cores.
With shared storage, a host's status has its own last look, and those of the others up to the verdict. A disk that has been named as stalled is not waited for, since that would hold back the result.

## Options

| option | verdict |
| --- | --- |
| Leave it, since any last look has a time after it | That was the earlier verdict. It overlooked that a look after the record can still have waiting ranks mend the cut, and that no look covered the time from the last commit to the end. |
| Fail the attempt on any damage at a record | Simpler, but it ends the ranks that hold the only good bytes. |
| Withhold the record of every damaged cut | Ranks that have gone on would fill their allowance of pending cuts, and never reach the image that mends. |
| End with an error in place of the result | It would destroy a right answer, which the folder can no longer give. |
| Look around the records of two copies too | The other copy has the commit, and the next sync finds the damage. |

A default folder is removed at the end, so damage to it fails no job that has finished.

**Wrong guesses.** Cuts at random times did not show it in 400 runs of a served job, where each answer waits for its commit. It took points in the job file.
In 11 of those runs a cut after the last report went unseen. Such short jobs spend a few percent of their time in ending, so some still do.

**Cost.** With one copy, two more looks for each commit, and one at the end. A synthetic job of 3,000 layers under `--commit-every 1` at P = 4 made 19 `stat` calls for each sync, against 9.
In turn, at a load of 40, it took 2.75, 2.34 and 2.27 s before, and 1.97, 2.94 and 2.76 s after. That is too noisy to show a cost under a quarter or so.

**Tests.** `no_commit_is_reported_and_no_job_succeeds_until_that_is_saved_again` in `crates/cli/tests/end_to_end/faults/cleaners.rs`, `a_record_waits_for_ranks_to_mend_what_was_lost_since_the_vote` and the three after it in `crates/store/src/tests.rs`,
and `a_job_ends_only_after_a_last_look_at_every_only_copy` in the simulation. The look after a record and the agent's last one were checked only by the script.
