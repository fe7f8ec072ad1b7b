# Saving every phase, and pricing a cut before it is made

## The problem

"Once a job has committed, it never stops for memory" had been met by storing nothing until the count was done. A first build that was hit
every third of its time never finished, a billion terms were exposed for 85 s, and a job with no gradient saved nothing at all, since all of its
points were its trial. An evaluation of 1 to 8 s had no safe point. And the pacer learnt that a cut was dear only by paying for it: at a billion
terms, a third of the evaluations went before the bound was waived.

## What a saved count is

| option | verdict |
| --- | --- |
| A flag in the commit record, so that a folder with only a count is bound to no P | It changes the ledger's format, and a launch at another P would throw the work away in silence. |
| A separate count before the build | It is as exposed as the build, and doubles it. |
| An ordinary commit, which the leader calls a count if rank 0 had not yet been admitted at that safe point | Chosen. No format changes, and recovery needs to know nothing. |

Under `--commit-every` the build used to be made twice, so that its rounds could be committed. It no longer is. A trial cuts images only, since a
journal would be charged to the budget and so be counted.

**A resumed count** took three tries. It measured from the last commit on, and added the margin for resuming to a peak that already held it, so a
fault could get a job refused at the budget that `plan` had printed. Taking the margin off the peak still failed one trial in a few dozen: a resumed
rank makes its index at another size. Carrying the peak in the commit would not help, since it is the later peak that differs. What is true is simpler.
A resumed job that reaches the verdict has *been* through its build, within its budget, so it commits that and is judged on its evaluations alone.

## A count from another P

The bound had a margin of 25% that nothing proved. A deep, narrow circuit broke it, and on another job it was 5 times the peak. A proof would have
to cover the fill of indexes, the hops of routes and the worst of P hashed shares, and be redone for each change to the build. Since a trial now
loses nothing, the bound is not worth that. It is an estimate, and admits nothing. In the tests it is within 0.5 to 2 times the peak when it goes to more processes.
My first formula took off a rank's fixed part before scaling both ways, and gave 0.34 of the peak from P = 24 to 1.

The price: `plan` for one host now counts at the job's own P however large, and for several hosts beyond 256 says "probably".

## The price of a cut

Bytes come from the ranks. A guess from their memory had been tried before, and put off cuts that were cheap. `append` as a hint is wrong for a
region that is mostly unchanged. So a rank hashes 8 blocks of each region against the last cut's checksums, a few times a second, which needs no hint.

What a byte costs went through three versions on 32 one-core machines, with `ising-91m` at P = 512. Without commits its build took 42 to 49 s in those hours.

| cost of a cut | build, s | written, GB | what went wrong |
| --- | --- | --- | --- |
| handing over, and the copying threads' CPU time | 51.5, 61.7 | 19, 45 | The network's own CPU time is outside the agent. Cuts looked a fifth as dear as they were, and came every 2 s. |
| handing over, and the time in which copies travel | 51.4, 51.6 (48.2 without) | 17, 15 | The build was within a tenth, but the first evaluation paid for the plan or for a cut within it: 6.1 s and 6.8 s for 4.2. |
| the same, and the end of the build is taken at half an ordinary cut's price | 53.4, 54.6 (48.6, 48.9 without) | 14, 15 | Evaluations took 4.1 to 5.1 s, for 4.1 to 4.5. Chosen. |

Counting the whole time in which copies travel is too much where ranks still get some of the core, and it is only done on machines with no spare one.
Counting a commit's whole latency was not tried: it would waive the bound for a disk that is merely slow to sync, which costs the ranks nothing.

Other things that I got wrong, each found by the model in `pace_tests.rs` or by the independent check:

- **The last cut as the price.** A cut of 2 MB overruled one of 700, and the next large one looked cheap. Now a cut stands only for as many bytes as it had.
- **Scaling a price without limit** lets one slow sync put off every later cut, and so the measurement that would correct it. A limit of 4 times was too low
  for a state that grows 40 times between two cuts. It is 16, and bytes beyond that count at 2 GB/s.
- **The first cut has no price.** On a disk of 40 MB/s it took 6.6 s of a build of 30. With an early cut at 8 MiB a core, the build waited 2.8 s of 29.
- **Credit that outlives a cheap commit.** What was saved up for a dear cut was spent within the next evaluation.
- **A waiver that lapses when the credit arrives.** The ranks then waited 1.4 s for the very cut that had been put off. It now lasts until the commit.
- **Idle time counted toward the next cut.** A job that had waited for a request cut at the first stage of its answer. Long evaluations had hidden that by having no safe point.

## Long steps

The check once saw 11.4 s between commits. On a loaded core, stages of a growing build took 0.6, 1.8 and then 5 to 7 s, and an order given at 8 s waited for the
stage to end. Orders now come early by three times the longest recent step. Safe points between the slices of a stage would be the better cure, but would
have to save a stage's scratch; a step of over 10 s still passes the bound. Applying that lead to a job that says that it will end soon made it cut after one
slow step of 0.4 s, so there it counts only from steps of 1 s.

## Getting further

The first cut after a failure came after 1 s, and only halved once an attempt had failed with no progress. It now comes within a third of the last attempt's life,
whatever it costs. Attempts without a commit are also counted across launches, from the epochs in the record. With a rank killed every 15 s from its launch,
`ising-91m` on 32 machines gave its answer after 6 kills and 97 s.

## Disk

A job was asked for twice its peak of memory, after its build. For `ising-91m` on two machines that was 10.1 GiB each. Twice its largest commit was still 7.8 GiB,
where a run used 2.2. A build's cuts are something that the job can do without, so it now asks only for its plan and two cuts within an evaluation, and a build is saved
only while that leaves half of the disk. Leaving out *any* cut that does not fit was the other option. It would let a solver with a full disk run on for hours unsaved,
where today it stops with 75.

## On the finished code

`ising-91m` at P = 512 on 32 machines, three runs of each in turn. Each cell has the build and the mean evaluation, in seconds.

| | first | second | third | written, GB |
| --- | --- | --- | --- | --: |
| `752b25e` | 45.9, 4.8 | 46.6, 4.9 | 44.3, 4.2 | 3.9 |
| now | 46.4, 4.7 | 48.9, 5.2 | 49.8, 5.6 | 10 to 15 |
| now, with `--no-commit` | 46.6, 4.4 | 45.3, 4.4 | 43.9, 4.4 | |

By the medians, saving takes 7% of the build, and 12% in the worst pair. It takes 8% to 21% of the two evaluations, which is over the tenth. The likely cause is that the
plan's copies still travel during the first; that was not traced. With kills every 15 s, the job took 101 s.

## Left

- A first build now writes 10 to 25 GB where it wrote 4, because the directory of terms changes everywhere in every stage.
- On a disk of 40 MB/s, a build waits for a tenth of its time and up to 3 s more: 23% of one of 20 s.
- A commit that releases an answer under `--points` is not priced, and the first writes the plan.
- On 32 slow machines the bound is waived for most of the build, and 20 to 30 s are at risk.
