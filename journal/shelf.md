# What is written once lies on a shelf

## The problem

A term of `ising-91m` took 52 bytes at the build's peak, and 44 in an evaluation. Counting by array showed that over half of that is written once and then read a stage at a time:

| bytes a term | `ising-91m` | lattice | hub | scrambling | wide |
| --- | --: | --: | --: | --: | --: |
| rows and filed zeros | 19 | 21 | 21 | 17 | 29 |
| the record | 30 | 23 | 12 | 11 | 27 |
| a replay's inputs | 18 | 22 | 9 | 4 | 13 |
| its plan and routes | 21 | 26 | 10 | 5 | 19 |

A prototype wrote those pages to a file and dropped them. It kept every bit, and took the worst rank at P = 512 from 10.7 to 6.8 MiB. Its evaluations took 1.1 to 2.4 times as long, with no read-ahead.

The plan also lives for days with nothing to guard it. Of 30 bits flipped at random in an idle rank of `ising-1m`, 13 changed the answer in silence.

All times below are from a shared 32-core virtual machine under a load of 100 to 400. The timed jobs had cores of their own, but shared memory bandwidth and a disk that reads 2 GB/s.
The builds had no link-time optimisation, which adds 0.5 MiB to a rank.

## Strings and volumes

The prototype moved whole stages. A circuit with few stages would then hold most of its plan anyway. So a *string* is a block or a few, and has a CRC-32. Strings move in *volumes* of a 64th of the shelf, from 32 to 512 KiB.
Unpacking already fetched 16 KiB ahead, so the checksum finds most of a string in the cache. It is 2.4% of an evaluation of `ising-10m`, by `perf`.
Of 30 flipped bits, 17 are now caught and cost a restart, and 13 have no effect.

Answers about zeros come a stage or two late, so they have a shelf of their own. Routes left the arena of layers for another. A stage's table lies there too:
it is written last and read first, so among the blocks it would have made each stage read one volume twice.

## Who decides where the plan lies

The plan should leave memory only if the budget needs that. But a job learns its need by building, so in the pruning nobody knows yet.

| option | verdict |
| --- | --- |
| Always write the plan, and read back what fits once the need is known | Not built. Ample memory would pay for a write and a read. |
| Predict the evaluation's need, and keep the rest | Not built. Wider passes, probes, results and a solver's own arrays would each need a rule. |
| Resident volumes *borrow* their room, and any charge evicts them | Chosen. |

What a rank charges is then the same under any budget, so one count is exact for all. The account also keeps the peak that it would have had with no disk, so the count serves a folder in memory too.

Three details were not obvious.

- If the plan took all spare room, the peak under a fixed budget would stay the same when P doubles. It leaves a quarter of the room that the rank has never needed.
- A reader uses a resident volume in place, and that may be evicted under it. Its own buffer is then still untouched, so its charge covers the volume. Once any volume is on the disk, it copies all.
- At P = 512 the least budget first gave the same 9.5 MiB as an ample one. The plan had filled the room that the build had charged for its router, and a router keeps that memory. That room is no longer lent.

## The page cache

Files are read and written through the cache, with advice to read ahead and to drop pages. That needs no thread, and works on a network disk. A large plan is now [read past the cache](direct-reads.md).
While the rank has room for all of its shelves, the pages are left to the kernel, so a short job never waits for the disk. That is no gain in memory, so all figures are taken under a limit that counts the cache.

An evaluation of the lattice at P = 4 reads about 50 bytes a term, or 0.6 GB, which at 2 GB/s is 0.3 s beside 0.45 of computing. Seconds, as the range of two or three runs:

| the plan lies | lattice | `ising-10m` |
| --- | --- | --- |
| in memory | 0.42 to 0.55 | 0.15 to 0.16 |
| in a file of the rank's | 0.63 to 0.68 | |
| in the agent's store, read through its socket | 0.90 to 1.02 | |
| in the store, read by the rank itself | 0.65 to 0.68 | 0.25 |
| the same, with 135 MiB in place of 100 | 0.55 to 0.58 | |

A third run of `ising-10m` was disturbed, and took 0.47 from memory and 0.44 from the disk. So the lattice takes 1.3 to 1.5 times as long, and the Ising circuit 1.6 times. The latter reads about
0.4 GB in that time, which is near this disk's speed. At 200 MB/s the two would take 3 s and 2 s by arithmetic; that was not measured.

Through the agent, each byte was copied three times and checked twice while the rank waited. Now the agent says where the bytes lie, and is asked again only if a read or a checksum fails.

## A shelved plan, or checkpoints

Checkpoints keep the plan in memory and drop inputs instead. The stages are cut into legs that take turns in one array, and the backward pass runs each earlier leg forward again.
[That was built](../experiments/replay-checkpoints), and gives the same bits. The worst rank in bytes a term, and the median of four evaluations in seconds, in one run at P = 4 with no commits:

| | `ising-10m` | lattice | many pairs a term |
| --- | --- | --- | --- |
| all in memory | 44.8, 0.22 | 55.5, 0.75 | 201, 1.38 |
| two legs | 38.4, 0.30 | 50.0, 0.85 | 169, 2.06 |
| four legs | 38.6, 0.41 | 51.4, 1.11 | 165, 2.26 |
| the plan on the disk | 30.0, 0.43 | 34.1, 0.96 | 122, 2.38 |

The guess was that two legs halve the inputs. They save a quarter to a third, because every term that is alive at the border must be carried, with its slot. A third and a fourth leg carry as much as they save.
The shelf saves twice to four times as much for about the time of four legs, and with ample memory it costs next to nothing. Checkpoints would still be the only choice with no disk.

## What each part gains

With ample memory, at P = 8 and without errors, just before and after the shelf came in. Three runs each, in turn:

| | build, s | later evaluations, s | worst rank, bytes a term |
| --- | --- | --- | --- |
| `ising-10m` before | 2.10 to 2.42 | 0.10 to 0.16 | 56.6 |
| after | 2.31 to 2.46 | 0.10 to 0.14 | 46.4 |
| lattice before | 2.87 to 3.03 | 0.28 to 0.45 | 58.3 |
| after | 2.93 to 3.34 | 0.29 to 0.37 | 57.8 |

So the build is perhaps 3% slower. The rest are least needs:

| change | job | from | to |
| --- | --- | --: | --: |
| the shelf, with the pool of rows | lattice, under a cgroup, bytes a term | 70.2 | 39.4 |
| the build's undo log overflows to a shelf, with smaller changes | the same | 39.4 | 35.4 |
| the launcher frees the job as it was read | 200,000 terms in the observable, the launcher's heap in MiB | 53 | 4 |
| a probe takes the inputs' room | a probe of 20,000 terms, what it adds in KiB | 1,345 | 8 |

All together, the least limit of a cgroup at P = 8 fell as follows, in bytes a term. The first row is of commit 4ad27e01, and its figure for `ising-91m` is from an earlier run.

| `ising-91m` | lattice | hub | scrambling | wide | a parameter a gate | many pairs | dense keys | large observable |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 54 | 70.2 | 59.1 | 63.0 | 71.6 | 78.1 | 248 | 200 | 85.9 |
| 25.1 | 35.4 | 35.6 | 31.6 | 38.1 | 39.3 | 95 | 118 | 37.8 |

The aim for the four shapes was 34. What is left on the lattice is 25 of rows, 2.5 of processes, and 3 that the machine keeps for its agent and its kernel. On `wide`, rows alone are 30.

The pruning never sets the peak at P = 8. At P = 512 it is 5.2 MiB of charges to the build's 7.5. Of those, the frames of one pass and the router's share are 2.6, and notices and questions 1.2.
Smaller passes would save most of that, but add rounds to a build that is already bound by them on separate machines. That was left.

## What went wrong

- Freeing the launcher's job showed that its share had left out the errors in the answer. The unfreed job had hidden that.
- The first checkpoints gave a value of 108 for 1.1. A block counts its slots from a page, not from a stage, so one run of slots can straddle two legs.
- Python and C hand an error back as text, so damage ended their jobs where it restarted Rust's. The world now remembers the cause.

## Later attempts at two misses

Each is one run with no commits. Neither change was kept.

| job | change | worst rank, MiB | why not |
| --- | --- | --- | --- |
| `ising-91m` at P = 512 in 10.3 MiB, where the aim is 6.5 | The plan borrows only room that the rank has needed before, and the blocks' scratch is freed after each stage. | 7.22 to 6.72, and the median 7.12 to 6.37 | The job needs no less. It would leave memory unused, and read the disk instead. |
| the scrambling circuit's value alone at P = 16, where the aim is 36 bytes a term | Scratch is freed after each stage, as on many ranks. | 21.0 to 20.7, or 37.8 to 37.3 bytes a term | It spends 28% more time in the kernel. Freeing the blocks' scratch too gained nothing more. |

The first peak is an evaluation's: 3.1 MiB of inputs, and volumes of the plan in what the budget leaves. With the change it is the build's, with 2.4 MiB in its largest array and 1.8 in the next three.
In the second job the pool of rows is 12.1 MiB, code is 1.5, and no other mapping reaches 1.
