# Four notes on weak tests, and what stands today

**Found by** a model that read the journal for weaknesses that had been written down and left.

| note | today |
| --- | --- |
| Before Linux 6.7 the limits on a rank's size are looser, and tests skip what a machine lacks. | It stands, and is no fault of the tests. Such a kernel maps code in blocks, so ranks are really larger, and the manual gives both sizes. Each skip is listed at the end, and fails under `CI=true`. Nothing has been run on such a kernel since. |
| Three trials of the independent check can miss their fault. | The trials are as they were. Each fault has a test that does not depend on a seed: `no_answer_of_a_replay_comes_before_a_sync_that_began_after_its_point`, those of `protocol/blame_tests.rs`, and `a_resize_keeps_the_steps_and_their_bits`. |
| SIGTERM with a hung disk took up to 11.8 s, for a limit of 12. | [Fixed](N5-a-stop-barely-kept-its-limit.md): it takes about 10 s. |
| Tests that allow no wait fail if an agent gets no core for 1.5 s. | It stands. An agent that is silent for so long is rightly mentioned. |
| The rehearsed power cuts dropped almost nothing. | Explained below, and cuts are now shown to notice a missing sync. |
| The cut of all 32 real machines did not land within an evaluation. | It stands, since it takes those machines. |

## The power cuts

`benchmarks/cluster/power.py` runs a job on ext4 in an image, and shuts that down without its log or cache, 0 to 200 ms after the files begin to grow. It does so five times for a large job and five for a small one.
`strace` takes syncs out of the unchanged program.

| syncs taken out | cuts that lost a reported commit |
| --- | --: |
| none | 0 of 10 |
| those of the data files | 10 of 10 |
| those of the index | 6 of 10 |
| those of the ledger | 10 of 10 |

Two things made the old figures small. A cut of 16 MB is unsynced for only a moment: power cuts after 2 and 10 ms dropped 6 and 16 MB, and those after 0, 50 and 200 ms at most 5 kB. The rehearsal unplugs and stops a machine first.
And it compared the folder's total, though a power cut also brings back files that were just deleted. That total often grew by 16 MB. It now counts file by file.

**Wrong guess.** With the large job alone, a missing sync of the index went unnoticed in five cuts of five. That job replaces its index after each commit, and the new one is synced under another name.

The script needs root and a loop device, and takes out no sync of a folder. The simulation does: `removing_any_other_sync_of_a_commit_is_caught` has its disk ignore the syncs of the index, of its draft, of the ledger and of folders, and each must lose data.
