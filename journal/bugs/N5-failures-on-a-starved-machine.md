# Trials and tests failed on a starved machine

**Open.** No fix was built, and no test was changed.

**Found by** a model that wrote part of the code. It measured `ising-91m` at up to 4,096 processes beside the independent check and the tests, on 32 cores and one disk. The load reached 840.

| what failed | how | cause |
| --- | --- | --- |
| the trial `loaded-36269-0` | A crash would have lost 10.29 s, where 10 are promised. | Not traced. |
| the trial `harried-36269-0` | With a kill every 3 s, an attempt made no commit. | Not traced. It looks like [H7's](H7-an-attempt-shorter-than-its-restore.md). |
| six tests of `changed_input` | A second launch logged `started`, and did not resume. | Likely that a job of half a second had ended before its first commit reached the disk. The tests count on one. |
| two of `moved_inputs` | In the one that was read, a host had ended with 2 under `--accept-changes`, before the test could kill it. | Not traced. |
| `a_short_cut_is_waited_out` | A wait named the wrong machine. | Not traced. |
| `dropped_layers_free_their_disk_and_a_kill_changes_nothing`, on two cores | 25 MB were left in the folder, where 20 MiB are allowed. | Not traced. |

Each had passed shortly before, at loads of 100 to 180, on commits that differ little. None showed a wrong answer or the loss of a reported commit.
