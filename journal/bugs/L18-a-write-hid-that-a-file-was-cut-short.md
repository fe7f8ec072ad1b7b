# A write hid that a file was cut short

**Found by** a model that wrote none of the code, after [the first fix](L18-commits-rested-on-a-file-that-was-cut-short.md). The same hole in the index showed in a test of this one.

**How it showed.** A data file of a job with one copy was cut within the bytes written since the last look, and the job wrote on. It went on reporting commits, and no later launch could resume them.
Of 28 lengths to which a test cut a new file, 27 went unseen.

**Cause.** A write past the end makes the file as long as it should be, with a hole of zeros. A look, once a second and before each vote, read back a byte that was not 0 at the look before. It knew nothing of the bytes between.

**Fix.** Every write that lengthens a file is followed by a read of the last earlier byte that was not 0. A cut before the write leaves a 0 there. A cut after it leaves the file too short, which a `stat` shows.

A data file has many writers, and ranks write to it themselves. So it ends in a *guard*, a byte that is not 0 and lies 1/32 beyond all room that has been given out. Only moving the guard lengthens the file.
The index, and the blocks that a returning host copies ahead, have one writer. They need no guard, and check at each append.

| option | verdict |
| --- | --- |
| A `stat` beside every write | A cut can still fall between the two, ranks write without the agent, and on NFS a `stat` flushes the file. Not built. |
| A guard for data files, and the old witness for the index | A prototype caught all 143 lengths that it tried. It left two mechanisms, and the index's hole. |
| One rule for every write that lengthens a file | Chosen. A look is now one `stat`, and no longer searches the file's last 4 KiB. |
| A guard at a fixed distance | It would move at every block of a large file. At 1/32, it moves about 22 times for each doubling. Not built. |

**Cost.** A data file is up to 1/32 longer, and that part is a hole. The folder of `ising-10m` at P = 4 took 215 MB of blocks before, and 214 to 231 MB after. Its files' lengths went from 217 MB to between 228 and 245.
The largest figures are of one run, and were not traced.

Times were taken in turn, with the tests' build, at a load near 100. `ising-10m` took 11.2, 10.4 and 11.2 s before, and 10.9, 11.1 and 10.2 s after.
A small synthetic job with 6,281 rounds under `--commit-every 1` took 1.7 to 3.3 s in five runs before, and 1.8 to 3.6 s after. Its system time was 1.6 to 2.1 s, and 1.6 to 2.3 s. That is too noisy to show a cost under a tenth or so.

A cut that takes only the guard counts as a loss, though the next launch would find the commit whole. An outsider who cuts a file and also lengthens it again is now noticed only when the guard next moves, or at the next launch.

**Not tried** on NFS.

**Tests.** `a_cut_within_the_bytes_since_the_last_look_is_noticed` and the two after it, in `crates/store/src/tests.rs`.

## A second model's check

A script cut one data file or index of a running job with one copy, at a random time and to a random length, under three paces of commits. It then launched the folder again. No answer of 790 runs was wrong.
About one in 40 ended with 1. Those whose logs were read had needed the cut bytes again, as the manual allows.

Some jobs ended with 0 and could not be resumed, as any must whose file is cut after its last look. That look comes before the last commit's writes and syncs, which took 0.2 s at a load near 200.
So the log can report an earlier commit and the last one after such a cut. That happened in 1 of 155 runs that reported two or more commits after their cut. With 70 points in place of 9, all 50 such runs ended with 0 and resumed whole.
That this one cut fell after the last look is inferred from its log, and was not traced.

## Why no further look closes it

The order was then read from the code, and the paragraph above has it partly wrong. `JobRunner::sync` syncs the data, appends to the index and syncs that, and only then looks at the files. So a cut during those syncs is seen before the vote.
What follows the look is the vote, the write and sync of the commit's record, and the report.

A look after the record's sync could not save the folder. The record has replaced the earlier one by then, and a cut of the only copy may take bytes of both. It could only turn a right answer with status 0 into a failure,
and a cut just after that look would end as before. Any last look has a time after it. A second copy is what covers that time. Nothing was changed then.

**That was wrong.** The run was [traced later](L18-a-job-succeeded-on-a-damaged-commit.md), and further looks did close it.
