# Resizing a build

**The problem.** Nobody knows a job's size until it has been built. A build that outgrew its hosts had to start again on more of them, and so lost
its work just when that was largest. The job must be able to go from 512 processes to 4,096, so no rank may hold a whole old rank, and nothing may grow as P squared.

## The design

A resize leaves a build **as the new ranks could have made it**. The build, the pruning and a later resize then need know nothing of it.

| part | how it moves |
| --- | --- |
| zeros | Each goes to its owner at the new P. The old table is read in slices. |
| mail under way | It is delivered first, so that every old question has its answer. |
| the record | Strings of 4 KiB are dealt out in turn, stage by stage. Their visits get new ids, and all links are rewritten. |
| rows | Any rank may hold any row, so whole sheets are dealt out. |
| losses, and other sums of a rank | They are shared evenly. |

Rank r reads old rank r, a pass at a time. A pass waits twice, and twice more for each batch of ids that must be asked for.

## Options

**The record.**

| option | outcome |
| --- | --- |
| Leave it on the first ranks, and number later visits by the new P | It costs nothing at the resize. But with eight times the ranks, an eighth of them would hold and prune all the early stages, in a budget meant for an eighth of that. |
| Move it, and forward old ids in the pruning | Every request of the pruning takes a hop more, and one more for each earlier resize. |
| Move it so that a new id follows from the old by arithmetic | A block's visits are numbered in a row and must stay together, but blocks straddle any fixed cut. |
| Move it, and rewrite the ids (chosen) | One look-up for each link, in a directory with an entry for each string. |

**Who looks an id up.** At first the reader did, before it sent a string. A pass then waited six times, and the first ranks did nearly all of the work.
Now the heirs do. On up to 64 ranks each has all directories, if they are small. Otherwise each has one, and is asked.
Only the first ranks had one at first, so they answered for all the others.

**The zeros.** Restoring an old table whole takes eight times a new rank's table. A term's two buckets are neighbours, so a run of buckets can be read by itself,
and brought up to date from the table's log. But a rehash in that log moves all terms. So the log now ends at a rehash, and the table is saved whole once more.
A folder of an earlier release that has a log builds again, as it did.

Zeros first travelled as the build's own notices. They now go straight into a table that is sized from a sample. They come in the order of their hashes, which would crowd one that grows.

**When the old commit goes.** Other resizes save beside it until the job is known to fit. That takes the whole build, and a second resize starts from the last commit,
so it would have lost all the work since the first. So the first cut at the new P is a commit. The price is that there is no way back to the old P with the work.

**The bits.** Stages end where the classes of that P say, so a resized build has the bits of neither P. Commits list each resize, with its stage and both P.

| option, once both copies are lost | outcome |
| --- | --- |
| Build again, and repeat each resize | It would run 512 ranks' work on 4,096 ranks' budgets, which need not fit. |
| Refuse (chosen) | The job exits with 1, and names `--accept-loss`. |

For the same reason such a build is never dropped as spare work, and its size is not saved as a count for other launches.

**A local save.** A large build makes saves with parity in place of commits, so its last commit may be as old as the job. Turning the save into a commit first
needs the second copies for which there was no room. So the new ranks read the save itself, and it stays until their first cut has settled.
That holds only for a propagator, which reads all old ranks before any cut. Another solver's cuts may need the old ranks beside them.

**The pruning** is not taken over. Its plan has ranks and slots in every route, and the record is freed as it goes. So it would take a second kind of pruning.

## Figures

[The last section](#what-it-costs) has those of the final design.

| design | `ising-91m`, eight times the ranks | twice the ranks |
| --- | --: | --: |
| only the first ranks have directories | 0.34 | 0.34 |
| every rank has one | 0.29 | 0.32 |

Those are the resize's wall time over that of the work so far. Each is one run, and the two rows have other P and stages, so the gain is not certain.

With `ising-10m` from 2 ranks to 8, a reader spent 2.3 times an heir's processor time, and waited a quarter as long again for its agent's reads.
An heir's time went to fresh pages (23%), to look-ups (22%) and to filing zeros (12%). A reader's extra went to decoding zeros, and to merging answers into the links.

## What is left

- With a gradient, `ising-91m` takes about a third of the work so far, where the aim was a quarter. Reading ahead from the agent, and having the heirs decode zeros, are the next steps.
- Only the first ranks read, so a resize takes little less time on eight times the ranks than on twice as many. The others would have to read from another host's agent.
- The old ranks' files go to the hosts of the first ranks. With the same number of ranks on each host, they are there already.
- Classes of old stages were sized for the old P, and the homes keep their bits.

## What it costs

Each job was stopped about halfway through its build, on one host of 32 AMD EPYC cores. The resize is timed from its launch until the build goes on, against the launch that was stopped.
Its processor time includes that of ranks which wait. Memory and a gradient's time are against a new job at the new P.

| job | P | runs | wall time | processor time | peak memory | a gradient |
| --- | --- | --: | --: | --: | --: | --: |
| `ising-10m` | 2 to 16 | 3 | 0.22 to 0.24 | 0.78 to 0.82 | 1.00 | 0.99 to 1.13 |
| `lattice-large` | 8 to 16 | 3 | 0.23 to 0.25 | 0.30 to 0.32 | 0.99 to 1.01 | 0.93 to 0.99 |
| `lattice-large` | 2 to 16 | 3 | 0.13 to 0.14 | 0.62 to 0.66 | 0.99 to 1.00 | 1.01 to 1.08 |
| `ising-91m` | 12 to 24 | 1 | 0.32 | 0.51 | 1.00 | 1.02 |
| `ising-91m` | 3 to 24 | 1 | 0.29 | 1.18 | 1.02 | 0.96 |
| `ising-91m` with no gradient, stopped early | 8 to 16 | 2 | 0.12 to 0.14 | 0.12 to 0.14 | 1.00 | |

```sh
benchmarks/resizing.py target/release/hashferry job.json 2 16 5.5   # stops the job after 5.5 s
```
