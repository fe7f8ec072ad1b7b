# Many angles on 16 cores

It follows [the work on one core](gradients-with-many-angles.md), [on sweeps](sweeps-of-many-angles.md) and [on deep circuits](deep-and-narrow.md).
The aim was a build twice as fast as monoprop's and a gradient four times, on five circuits of `benchmarks/shapes.py`.

Times are at P = 16 on a virtual EPYC of family 25 without AVX-512, with thin link-time optimisation and `"errors": false`. Tuning used seed 1. Counts are exact.

## The problem

| times as fast as monoprop, one run | `fermions` | `long-wait` | `by-weight` | `disorder` | `pulses` |
| --- | --: | --: | --: | --: | --: |
| build | 6.6 | 2.7 | 1.8 | 1.7 | 1.9 |
| gradient | 3.9 | 5.5 | 2.1 | 1.3 | 1.5 |

Earlier profiles were of one process. These are of 16, in core-milliseconds for one gradient, with a log of each block's counts beside them.

| | `by-weight` | `disorder` | `pulses` |
| --- | --: | --: | --: |
| all | 5,340 | 4,890 | 7,090 |
| waiting for other ranks | 1,360 | 1,360 | 3,530 |
| paths, masks, due cosines and slots | 1,420 | 1,530 | 590 |
| sums by gate | 620 | 500 | 520 |
| products of cosines | 450 | 580 | 500 |
| rotations | 690 | 190 | 270 |
| reading gates again, with its allocations and locks | 0 | 0 | about 400 |
| million kept pairs; visits; waits | 83; 55; 11 | 23; 24; 71 | 39; 25; 18 |
| stages; blocks; blocks' waits | 55; 29,000; 38,000 | 105; 13,000; 513,000 | 1,745; 28,000; 1,630,000 |
| the busiest rank of each stage, over the mean | 1.03 | 1.18 | 1.42 |
| the aim | 2,650 | 1,880 | 2,580 |

The last row but one weighs a visit as 1.5 pairs and a wait as 0.7.

**The roofline.** Rotations, slots, unpacking and copies are what a plan with no masks would still take: about 1,900, 900 and 1,000. Waiting adds a third to any work on these cores: see [the wrong guesses](#wrong-guesses).
So the aim leaves `by-weight` next to nothing for masks and cosines, and `disorder` about a fifth of what they take. `pulses` has 3,490 rounds of about 23 µs, which alone are half of its aim.

## What each change gained

One program had a switch for each. A time is the median of five gradients without commits, with that change alone turned off. The host was quiet for `disorder`, where equal runs differed by 2 to 5%.
It was not for `pulses`, where they differed by 8%.

| change | job | ms without it | with it | by another measure |
| --- | --- | --: | --: | --- |
| the cache of gates may take a quarter of the plan's bytes, and not an eighth | `pulses` | 450 | 318, 344 | 3,400 stages were read again in each gradient |
| the heaviest groups are dealt out one by one | `pulses` | 354 | 318, 344 | the busiest rank fell from 1.42 to 1.21 |
| larger blocks where outputs wait far | `disorder` | 293 | 262, 268 | blocks' waits fell from 513,000 to 288,000 |
| sums by gate by AVX2's shuffles | `disorder` | 271 | 262, 268 | `fermions` went from 317 to 241 with all changes, and is dense |
| maps pass over the quarters of an image that a byte cannot change | `disorder` | 269 | 262, 268 | 3.7 samples for each of the rotations' fell to 2.4, with the larger blocks |
| flows of waits are summed by gate | `disorder` | 270 | 262, 268 | it let the far flows go, which was not timed apart |
| all of them, and the first of [what failed](#what-failed) | `disorder` | 328, 345 | 262, 268 | |

### The cache of gates

A rank's plan shrinks with P, and the cache with it. At P = 16 it had room for about 1.9 of 2.7 MB. Each miss read a stage's gates from the job's file, and the profile had the kernel's locks beside those reads.
The cache still falls with P, so `pulses` will miss again on 32 ranks or more. It is now charged no more than all stages take, where it had been charged up to twice that.

### Heavy groups

A stage of `pulses` gives a rank 2,300 visits and pairs, and one group may have as many. Draws cannot keep such ranks even. So each rank lists its heaviest groups in the reduction that it makes anyway, and all deal those out alike, the heaviest first.
The draws then fill what room is left. It takes no further round. Only deep and narrow builds do it, since others are within 5% as it is. What is left comes from groups that outweigh a rank's share.

### Larger blocks

A block of `disorder` waits through 40 stages, with 140 outputs in the mean, and pays about as much for the call as for those. Blocks went by a rank's terms. Where a plan has keys and its outputs wait through over 16 stages, they now go by its visits too.

| visits in a block | ms | worst rank, MiB |
| --- | --: | --: |
| 2,048 | 293 | 30.5 |
| **4,096, by the rule** | 265 | 30.9 |
| 8,192 | 255 | 31.9 |
| 16,384 | 269 | 33.3 |

### Sums by gate

All processors must add in one order: four masks at a time, by a table of the 16 sums of their numbers. AVX2 has no lookup of 16 floats, but it has one of 16 bytes. So the table is split into eight planes of bytes, and the results are joined again.
That takes no branch, and gives the bits that AVX-512 does. These are ns a mask in a small program, on Zen 5:

| gates in a mask; masks that are not 0 | 2; 10% | 4; half | 7; all | 11; all |
| --- | --: | --: | --: | --: |
| the gates of four masks one by one, as before | 1.0 | 3.0 | 7.5 | 9.2 |
| the same, with vectors for the sieve and the subsets | 0.7 | 3.1 | 7.6 | 8.8 |
| **planes of bytes** | 0.8 | 2.3 | 4.0 | 4.0 |

### No far flows

Past 8,192 parameters, a rank kept the flow of each output that waits into a later band, and then read the band's blocks again for each of those. A rank with panels already has a sum for every gate. All waits now add to those, so it keeps no flow and reads nothing again.
A pass that an earlier release has begun may hold far flows for its first stages. The sweep takes as many as there are.

## Where it stands

Seed 48271, which nothing was tuned on, with default commits. Each cell has three runs, made in turn, and each run is the median of three points through `--points`. Groups still weighed their waits.
Values and the gradients' norms agree to 13 places.

| | gradient before, ms | after | build before, s | after | worst rank, MiB |
| --- | --- | --- | --- | --- | --- |
| `fermions` | 316, 292, 250 | 247, 258, 246 | 2.01, 2.00, 1.56 | 2.05, 1.69, 1.81 | 23.0 to 23.0 |
| `long-wait` | 166, 161, 149 | 148, 140, 133 | 1.69, 1.65, 1.65 | 1.71, 1.64, 1.54 | 18.8 to 18.8 |
| `by-weight` | 322, 309, 309 | 296, 289, 296 | 2.39, 2.39, 1.99 | 2.40, 2.33, 2.12 | 60.0 to 60.1 |
| `disorder` | 271, 262, 251 | 208, 199, 187 | 1.52, 1.52, 1.26 | 1.53, 1.50, 1.34 | 23.7 to 25.2 |
| `pulses` | 446, 431, 380 | 339, 247, 266 | 3.10, 3.08, 2.53 | 2.99, 3.19, 2.64 | 37.2 to 38.0 |

| times as fast as monoprop | build | gradient |
| --- | --- | --- |
| `fermions` | 6.6, 6.4, 6.4 | 5.7, 4.7, 5.4 |
| `long-wait` | 3.1, 3.1, 3.0 | 7.0, 5.4, 7.7 |
| `by-weight` | **1.8, 1.8, 1.5** | **2.6, 2.2, 2.5** |
| `disorder` | **1.7, 1.8, 1.5** | **1.9, 2.2, 1.6** |
| `pulses` | **1.9, 1.8, 2.0** | **2.3, 2.4, 2.7** |

**Three of five still miss both aims.** Builds were profiled and not changed. No function has over 11% of `by-weight`'s or 5% of `disorder`'s. The pruning is a quarter of the first and a sixth of the second, and sweeps are a third of the second.

Before these changes, default errors took a gradient of `by-weight` to 331 ms, `disorder` to 343 and `pulses` to 374. Without errors those took 308 to 342, 291 to 322 and 349 to 457. That was not timed again.

These are CPU seconds of whole jobs at P = 4 and seed 9127, on a crowded host with AVX-512, in the profile for tests:

| job | against | that | now |
| --- | --- | --- | --- |
| `disorder`, with one gradient | `6feeafd2` | 18.1, 18.6, 16.2 | 16.9, 18.8, 16.9 |
| `deep` | before these changes | 22.2, 27.4, 27.8 | 21.9, 23.7, 25.4 |
| `lattice` | before these changes | 30.4, 32.0, 31.7 | 29.3, 31.6, 32.9 |

So the slower build of `disorder` that [an earlier run](the-new-exchange-on-separate-machines.md#on-16-cores-of-one-host) found at P = 16 does not show here, and two profiles had no function that had grown. It is still not traced at P = 16.

**Tests.** Five bugs were planted in turn, and the jobs that are held against `reference` show each: flows that are not cleared, a sweep that leaves them, sums by gate in a plan with legs, roots' factors for the wrong outputs, and a sweep that ends early.
A pass of `6feeafd2` through three bands was also cut at 14 places and resumed, and each gradient was right to 2e-15.

## What failed

| tried | result |
| --- | --- |
| [a group weighs its waits too](../experiments/weighed-waits) | The busiest rank of `disorder` fell from 1.18 to 1.05, and 272 ms to 262 and 268. But the worst rank grew from 30.3 MiB to 30.9, and memory comes first |
| tables of products for only the bytes that masks have, read by a load for each byte | 267 ms without, and 262 and 268 with |
| ranges of under 8 outputs take a panel's tests one by one, with no tables | 326 ms without, and no share of a profile moved |
| passes that meet in the middle, at P = 16 | 415 ms for 318 and 344 on `pulses`, and 335 at best. It halves the rounds, but runs half of the rotations once more |
| classes of a quarter of a rank's share, or of a whole one | 593 and 366 ms, on a host that was busy then. Neither was tried again |

## Not built

**A plan with no masks.** Divide each term by the product of all cosines that have acted on it so far. Then a term that waits does not change, and a pair of gate g gains the tangent times its partner, times the ratio of the two products.
That ratio has only the tests that anticommute with g, so it depends on 1 to 10 bits of the key in these three circuits. A plan could store those bits with each pair, and drop its keys and paths.
On paper that reaches the roofline above: 4.3 times monoprop's speed on `by-weight`, and 6 on `disorder`. It is the only design that I found which meets the aim. But:

- The growth of a point needs every term's true size, and so the masks. Jobs with default errors would gain nothing.
- Slopes become differences, and a cosine near 0 overflows. Such points need today's way, so the plan keeps its keys and grows by a tenth.
- The pruning must find the bits, which would slow the builds that already miss their aim.
- Dense strings have too many such tests, and `pulses` has fewer pairs of a gate on a rank than a table of ratios has entries.

**Storing each mask as a list of gates.** On `by-weight` it would save a third of the computing, for 16% more memory.

**The resident engine.** Its gradient on one core, 0.72 s, is twice what the stages take on 16. So it would serve only the build, which is near its aim without it.

## Wrong guesses

- **That waiting means uneven work.** `by-weight` is even within 3%, and still waits for a fifth of its time or more. On `disorder`, ranks whose counts differ by 5% took 159 to 219 ms. The virtual cores differ, and placement may not depend on timing.
- **That the rounds were what held `pulses` back.** The largest gain was a cache that had been ample in every profile of one process.
