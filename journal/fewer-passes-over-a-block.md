# Fewer passes over a block

Runs are on a shared virtual AMD EPYC with AVX-512, with `"errors": false` and shapes at seed 8803. Only the release, `30f970d`, had link-time optimisation. "Before" is `f67df119`, or a few
commits after it with the same pruning and replay. The host's load was 90 to 550, and the same loop's CPU time varied by up to half. Single changes are from one profile each, with both programs running at once.

## The problem

On 16 cores the pruning took a quarter to a third of most builds, and had made them slower than the release's. The aim was to halve it, and to make evaluations 1.4 times as fast as the release's.

## The roofline

The lattice keeps 40 million visits and 46 million pairs, in 4.8 million groups. Its pruning took 130 ns of CPU time for each pair, and no function had a tenth of that.
An evaluation took 38 ns. Over half of that went to finding masks, their products and their sums. On 16 cores, three tenths of all time went to waiting for other ranks.

A small program gave these floors, on blocks of the same size and shape:

| for one pair | ns |
| --- | --: |
| read both ends; write both | 0.58; 0.51 |
| take the cosines that are due from both masks | 1.10 |
| the same with the processor's gather and scatter | 1.32 |
| rotate it; two at a time | 1.07; 0.91 |
| rotate 4 or 16 into a buffer, and scatter from there | 1.3 |

So a scattered access costs a cycle, and vectors cannot spare it. An evaluation with keys makes about 33 for each pair, which is 9 ns. Its lookups in tables add 5, and its sums by gate 3.
The product's scattered loops take 1.5 to 2.3 times their floors under this load. What remains is in the number of passes, more than in any one of them.

## The pruning

CPU milliseconds for the lattice at P = 4:

| change | before | after |
| --- | --: | --: |
| Pairs hand paths on, so no tree is grown or stored | 274 | 36 |
| A group's kept pairs are chained as they are found, in place of two sorts | 306 | 53 |
| Links follow a mask, so that none waits for the one before it | 162 | 46 |
| One pass counts a block's segments and kinds | 250 | 148 |
| The forest sifts out cycles before it climbs | 355 | 303 |
| Packing and unpacking parcels, with paths as bytes | 1,430 | 1,190 |
| all of the pruning | 6,600 | 4,660 |

Untouched functions were about a tenth faster in that second profile, so the gain is about a fifth. On `ising-10m`, which never grew trees, it was under a tenth. **That misses the half.** Parcels and wishes are
still over a third of the computing, at about 75 instructions for each pair that is packed.

Two later changes were seen in profiles of their own. Packing columns had been compiled to scalar code, and its share halved. Fetching waiting requests from memory fell to a fifth
with longer chunks. A stage's users are now taken a bucket at a time.

## The replay

CPU milliseconds of an evaluation at P = 1, the least and the median of twelve in turn. The jobs have 1 to 2.6 million terms.

| job | release | before | with paths handed on | and the loops below |
| --- | --- | --- | --- | --- |
| `ising-1m` | 33, 36 | 25, 27 | 25, 28 | 25, 27 |
| lattice | 157, 179 | 127, 143 | 126, 137 | 120, 137 |
| hub | 72, 86 | 54, 65 | 51, 55 | 48, 56 |
| wide | 334, 358 | 267, 281 | 272, 331 | 212, 225 |

- Where no path changes a stage's masks, a group waits through it as one. That should be most of the wide circuit's gain, but it was not timed alone.
- The next block's bytes and inputs are fetched while pairs rotate. Checksums and copies of `ising-10m` fell from 292 to 195 ms.
- Two pairs share a register. The small program gained 15% by that, and the profiles show nothing.
- A cosine that both ends have is left for later. Taking the due cosines rose by 120 ms and their lookups fell by as much. It stays since more ends then have nothing due, which the plan stores in no bits.

## Where it stands

The release and this ran in turn on 16 reserved cores, three times each, with default commits. Each cell has the median and the worst run, the release first. An evaluation is the median of
five after the first. Builds include that day's changes to the forward pass. The load was 70 to 270.

| job | evaluation, ms | gain | build, s | worst rank, MiB |
| --- | --- | --: | --- | --- |
| `ising-91m` | 652 (1,221) to 494 (868) | 1.32 | 11.6 (14.0) to 10.8 (21.7) | 311 to 219 |
| lattice | 204 (208) to 150 (155) | 1.36 | 1.63 (1.66) to 1.46 (1.48) | 48 to 43 |
| hub | 72 (78) to 55 (65) | 1.31 | 0.90 (1.00) to 0.76 (0.76) | 38 to 21 |
| scrambling | 83 (91) to 69 (71) | 1.20 | 1.97 (1.99) to 1.32 (1.42) | 60 to 26 |
| Hubbard | 129 (130) to 111 (114) | 1.16 | 2.63 (2.78) to 2.38 (2.40) | 51 to 44 |
| wide | 290 (291) to 219 (287) | 1.32 | 2.85 (4.90) to 2.92 (3.33) | 90 to 54 |

**Every evaluation misses 1.4.** Beyond the wide circuit's, the gain over "before" is within this machine's noise.

## Memory

| change | job | before | after |
| --- | --- | --: | --: |
| no stored trees | lattice at P = 4, worst rank in MiB | 164.8 | 154.8 |
| a width for every 256 numbers of a column | Hubbard at P = 8, the same | 82.8 | 80.5 |
| one buffer for both ways of a round, and fewer pairs in large blocks | lattice at P = 8, what `plan` asks in MiB | 46.8 | 45.5 |
| those, and a cache of gates that reserves no more than it can use | lattice at seed 5501, least memory in bytes a term | 35.4 | 34.4 |

The widths cost time: at P = 1, evaluations with counts took up to an eighth longer in three trials. Keeping one width where several spare little might win that back, and has not been measured.

The last row has that day's changes to the build too, and **misses** its aim of 34. A rank's evaluation holds 32 MiB of inputs there, 1.3 for one stage's outputs, as much again on their way, and 2 in frames.

## What failed

- **[Tiles](../experiments/tiles-in-a-block) that fit the first-level cache.** With tiles of 8,192, 2,048 and 1,024 visits, three evaluations of the lattice took 7,410, 7,500 and 7,390 ms. Blocks of 2,048 took 7,630.
- **Leaving small stages where they are.** With a limit of 416 visits and pairs a rank, `ising-10m` at P = 512 spared 10 rounds of its build. Each evaluation then sent 186 MB between 32 machines, in place of 157.
- **Breaking ties alike** in groups that feed the same zones, so that they gather sooner. `ising-91m` sent 1.4% less, and the hub no less.
- **Sharing one buffer in every solver's rounds.** What a solver declares must allow for moves both ways, so the prediction for a skewed one came to 1.5 times its peak.
- **[Passes that meet on larger ranks](meeting-in-the-middle.md#on-larger-ranks).**

## Not built

[Requests that leave with the groups](placing-groups.md#not-built) would spare one of a stage's two posts. On paper that is 2 s of a 30 s build on 32 machines, for a table of 4 bytes an input that commits must hold.
Parcels of fixed widths would save about 8 ns a visit and add 2 bytes, which cost such machines 20 ns.

## Wrong guesses

- **That the scattered loops waited for the cache, or for earlier stores.** Tiles changed nothing, and the small program showed no stall.
- **That a path has only gates with kept pairs.** That held for trees. A path from the recorded root may go through pruned pairs, whose shifts the plan then lacked.
  The large jobs gave right answers, since every gate there has a kept pair on every rank. Small random circuits, held against the reference, did not.
