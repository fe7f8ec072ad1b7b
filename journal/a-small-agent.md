# An agent about as small as a rank

## The problem

The largest process of a job was its agent: 23 MiB at P = 512 and 12.5 at 4,096, beside ranks of 8.9 and 3.2. [A router that holds no pass](a-router-that-holds-no-pass.md) removes the part that follows the traffic.
This is about the rest, which would still be twice a rank. The aim was 2.3 MiB for it, so that the whole agent has 3.5 at P = 4,096.

The parts were found with `benchmarks/largest_process.py --parts`, and with an allocator that noted the calls behind each block. The machine was shared, so all figures are sizes and counts, from single runs unless they say otherwise.
Runs of one build differ by about 0.15 MiB.

| part | before, MiB | cause |
| --- | --: | --- |
| code and constants | 3.0, or 4.7 in a launcher that leads | Every function that had ever run kept a page. |
| heaps of threads | 24 of them | What one thread had freed was of no use to another. |
| buffers for commits | 0.4, and 0.13 for each core up to 16 | |
| the leader | 1.2 more on 256 machines | It kept 4.8 KB for each, and 110 bytes or more for each rank that waited or had finished. |
| stacks | 0.4 to 0.6 | The C library keeps 20 KiB of each thread that has ended. |

## Code

The leading launcher of `ising-1m`, with 128 ranks on 8 hosts, in release builds. Each row adds to the one above.

| | code, MiB | worst rank |
| --- | --: | --: |
| `6feeafd2` | 4.32 | 2.33 |
| `agent`, `protocol` and `store` compiled for size, and code shed when ranks start and stop | 2.45 | 2.34 |
| ordered by exact symbols | 1.43 | 2.19 |

The list of the ranks' functions had left out the hashes of names. So each generic name took in all of its instances, and the ranks' part of the program was 4.9 MB.
Now a name that several functions share is listed whole. The others stay patterns, which outlast a change of compiler, and the old patterns follow at the end for builds whose hashes differ.

The whole names hold for `cargo build --release` with one compiler and one set of dependencies. After half an hour of other work on the agent and the store, a leader had 0.3 MiB of stray pages. So the script must run before a release.
A test build has no whole names and is not compiled for size, since the protocol's simulation is the longest part of the tests. Its agent has 2.5 to 3.2 MiB of code.

Rust's newer mangling spells out each instance, and would need no hashes. It takes a flag in `.cargo/config.toml`, which `cargo install --git` does not read, so it was not tried.

All processes share these pages, so a machine saves almost nothing by this. The figure matters because budgets and schedulers go by the resident size.

## Heaps

There is now one heap for all threads, which also does away with giving back each thread's own. These are the leader's resident heaps for 3.8 million terms on 16 machines of 16 ranks, with a commit every 2 s and the new router.

| | MiB | verdict |
| --- | --: | --- |
| one heap | 2.78, 2.86 | |
| and free pages returned at each beat | 2.79 | no gain |
| and blocks of 32 KiB and more mapped by themselves | 2.73 | no gain |
| both | 2.73 | no gain |
| sizes rounded up, so that few of glibc's caches fill | 2.49, 2.68 | too little for an allocator of our own |
| one cached block of each size | 2.31 | |
| no caches | 2.24 | every block takes the heap's lock |
| **caches only up to 128 bytes** | 2.08 | kept |

I had expected the holes to be whole pages, which returning would mend. They were kept apart by the small blocks that each thread caches. Only the environment changes that, so `solve`, `run` and an agent within MPI start themselves once more.
That is one `exec`. The variable is then removed, so no solver inherits it, and a user's own `GLIBC_TUNABLES` is left alone.

## Buffers for commits

Up to 16 threads drained the ranks, each with a block of 128 KiB. That is 2 MiB on a machine with a core for each rank. One buffer for all would have made large commits as slow as one core.
So the buffers follow the ranks: those under 4 MiB stay with one thread, and further threads share a buffer for each MiB of a rank. Under `--commit-every` small ranks keep their four threads, since they cut all the time.

The thread that stores second copies had two blocks, since it filled one buffer from chunks that did not end with it. It now takes a chunk at a time.

## The leader

The plan was to merge reports on their way up. Three things spoke against that.

- The leader needs each machine's own figures for the rule on sick hosts, and its own time of arrival for blame. [Holding reports](merging-reports.md) for one beat had already broken two rules of blame, and merging holds them at each level.
- The tree changes with every directive, so no relay knows whom to wait for.
- Before the ranks run, the leader needs every machine's ledger. The peak counts, so those would have to be small in any case.

But most of a report is equal on all machines. So that part is now shared: the leader compares it with the last few, and keeps one copy. No rule and no deadline changes.
A folder's number and path were all that made ledgers differ, and now follow from the machine. Boxing the rare fields, [tried before](bugs/B13-the-agent-is-the-largest-process.md), had saved a tenth as much.

| live at the leader's peak on 256 machines, KiB | before | after |
| --- | --: | --: |
| reports | 993 | 289 |
| accounts of slowness | 104 | 65 |
| addresses, in every agent | 42 | 11 |

- Ranks that wait, or have finished, go as runs. They keep in step, so one item is often all, and nothing is lost. The proof of a deadlock counts them before it lists them.
- Each machine adds up its ranks' figures. The exact median would need them all, at 88 bytes a rank, so on several machines it is now the median of their medians.
- An agent's links share the last phase, and all parts of an agent share the list of names.

The resident heap of the leader now grows by 0.6 MiB from 32 to 256 machines, where it grew by 1.3. About 0.25 of that is in every agent, with the router's links. **So the leader still grows,** by about 1.5 KB for each machine, and it still gets a report from each at each beat.

## Threads

One thread starts up to 31 ranks, and one opens up to 8 links. That took the stacks from 0.41 to 0.29 MiB. Two threads that only pass on the launcher's orders remain, at 8 KiB each.

## The result

`ising-91m` with 16 ranks a machine and default commits, at `c9512dfc` on 32 quiet cores. These are MiB, with the new router.

| P | 512 | 1,024 | 2,048 | 4,096 |
| --- | --: | --: | --: | --: |
| the aim | 9.5 | 6 | 4.5 | 3.5 |
| the largest process | 8.56 | 5.90 | **5.23** | **5.33** |
| the worst rank | 8.56 | 5.12 | 4.82 | 3.66 |
| the leader | 6.26 | 5.89 | 5.23 | 5.32 |
| its code and constants | 2.00 | 1.98 | 1.81 | 1.79 |
| its heap, with the router's | 3.26 | 3.14 | 2.75 | 2.85 |
| its rings and stacks | 1.00 | 0.77 | 0.65 | 0.68 |

**The last two miss the aim.** What is not the router's comes to about 3.3 MiB, for the 2.3 that was planned. The worst ranks there are also larger than the 4.1 and 3.2 before, which is not traced. P = 8,192 and 16,384 were not run.

| other jobs | the largest agent | the worst rank |
| --- | --: | --: |
| `uniform-90m`, P = 1,024 | 5.51 | 6.57 |
| `zipf-90m`, P = 1,024 | 6.64 | 7.66 |
| `ising-10m`, 128 hosts of one rank | 4.21 | 6.05 |
| `ising-10m`, 2 hosts of 32 ranks, each with a router | 12.06 | 11.16 |
| `ising-10m`, P = 512, with an agent killed | 4.89 | 3.07 |
| 3.8 million terms, 16 hosts of 16 ranks with four routers | 5.91 | 2.50 |
| the same, with a take-over | 6.66 | 2.59 |

These are left, by what each could give at most:

- **0.3 MiB:** the first thread for ranks and the two for copies each hold a whole block, even for small cuts.
- **0.25 MiB:** the index is written 128 KiB at a time, and a tidy-up has a block of its own.
- **0.3 MiB:** the leader has pages of code that the traced jobs do not run, since they are too small to tidy up or deposit.

## What it costs

One heap and the shared buffers, against `5e6b65fe`, on `ising-1m`. These are medians of ten runs each in turn, of test builds on four cores of a loaded machine.

| | user CPU, s | kernel, s | wall, s |
| --- | --- | --- | --- |
| 4 ranks, `--commit-every 20` | 1.82, then 1.84 | 0.64, then 0.62 | 1.95, then 1.97 |
| 16 ranks on 2 machines, a commit every 100 ms | 2.52, then 2.52 | 1.42, then 1.36 | 3.00, then 2.78 |

Three things are not timed: many routers on one heap's lock, small ranks with one thread for commits where there are 16 cores, and a leader of many machines that is compiled for size.

## Did the work on sick hosts slow evaluations?

Not through beats or reports. With 32 hosts on loopback, evaluating without a break, an agent's loop took these, in two runs each:

| | `6feeafd2` | `5e6b65fe` |
| --- | --- | --- |
| the leader's CPU, ms a second | 23.6, 24.3 | 24.7, 23.5 |
| any other's | 7.9, 8.7 | 9.1, 8.6 |
| its turns on a core, a second | 80, 75 | 79, 71 |
| its reads of files, a second | 53 | 65 |

## The test that failed under load

`the_largest_process_falls_at_each_doubling` asked for a tenth at each doubling, and ran with default commits. A quick run has none, and one that a loaded host stretches past 9 s has.
On `5e6b65fe`, agents had 13.5 and 11.9 MiB at P = 128 and 256 without commits, and 16.4 and 14.3 with them. So a commit in only the later run turned the fall into a rise. The test now commits every second.

## Uneven circuits

On a circuit of 9 million terms whose first layers make most of them, the worst rank had been seen to stay at 5.0 MiB while the median fell. That circuit was not kept, and three guesses at it did not show this.
They were the Ising circuit with large angles in only its first or its last eight steps, and 22 doublings of one string. With 5 to 7 million terms at P = 128 and 256, the worst rank was within 11% of the median. It was [found later](bugs/B-few-large-classes-piled-up-on-one-rank.md), and [the work on the agent went on](what-an-agent-still-holds.md).
