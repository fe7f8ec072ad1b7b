# Terms travel, and only zeros are filed

## The problem

Stages made evaluations fast and the build slow: 64% to 86% of a real optimisation, and the peak of memory. Each visit went from its
term's *home* to its class's rank, was reported back with its key, was looked up in a directory of all terms, and got a reply. That was
about 540 collectives on `ising-91m`. Counters in that engine gave the work to be done, in millions:

| job | stages, and those given up | rows swept | rows sent | pairs |
| --- | --: | --: | --: | --: |
| `ising-91m` | 67, 8 | 262 | 136 | 450 |
| `lattice-large` | | 275 | 79 | 57 |
| `hub-large` | 38, 11 | 163 | 68 | 27 |
| `scrambling-large` | | 199 | 199 | 32 |
| `chemistry-large` | | 67 | 1 | 3.3 |
| `wide-large` | | 511 | 79 | 114 |
| `deep-large` | 687, 160 | | | 97 |

So there are three kinds of job. A Clifford circuit is all pairs and zeros. A lattice is a sweep of terms that are too small to ask. A scrambling
circuit moves every row in every stage.

Unless a table says otherwise, figures are single runs on a shared virtual machine with Zen 5 cores and no hardware counters, beside other work. Runs
differ by 10 to 20%, so smaller gains were judged by a function's samples in a profile. [The pruning](pruning.md) has a page of its own.

## The design

[The design](../crates/propagator/DESIGN.md#the-build) describes it. These are the questions that the first probe left open, and how each was settled.

| question | answer | why not the other way |
| --- | --- | --- |
| A class proves too large after its terms have left | Arrivals are kept until the stage's one reduction. A failed stage drops what its blocks added, and its terms stay where they went | Stopping one class at a gate would give each class its own stages, in the record and in the replay |
| A class would flood one rank | The same reduction adds up a sample of the *next* stage's classes in 256 parts | Counting first costs a reduction a stage |
| A question must not find its own later filing | A term has one notice in a stage's passes, which both asks and files | |
| Nobody knows in time whether a zero exists | Zeros stay rows until a sample shows one row in eight, and all ranks switch together, for good | Asking about every new term costs 100 ns each, on lattices too, which have no zeros |
| Cosines in an order that nothing changes | They are applied one stage late, in the next sweep, which reads the row anyway | Leaving them for good makes each called row pay for all the stages that it missed, and 30% of a lattice's rows are called in each |

The reduction could not ride on the next pass. That pass's sweep changes and moves rows, so a late verdict would have two stages to undo.

## What each part gained

**The first version was no faster than the engine that it replaced.** It left holes where rows had gone, kept an undo log, and looked rows up where they
had landed. A row cost 55 ns to sweep, and 62 ns to fetch into a block: one miss in the cache and the TLB each. On `lattice-large`, in ns a pair:

| change | before | after |
| --- | --: | --: |
| maps of 128 keys at once, by byte planes and shuffles | 152 | 76 |
| bins by length, where a row that leaves trades places with the last | 112 | 52 |
| arrivals dealt into piles by class, so that a block's rows are in the cache | 87 | 50, and 26 for the piles |
| scratch freed every fourth stage and not after each, and posts in place of open rounds: time in the kernel | 290 | 180 |

Later changes, each by itself:

| change | job | before | after |
| --- | --- | --: | --: |
| separate limits on a stage's gates and on its linked gates | `hub-large`, stages given up | 11 | 7 |
| a stage set up once, and its gates read without allocating | `chemistry-large` at P = 256 on 12 cores | 1.97 s | 1.75 s |
| few large classes dealt out by size | `deep-large` at P = 12: build, evaluation | 3.55, 0.42 s | 2.67, 0.30 s |
| a pass lands in the notices' idle memory, and its frames age | `ising-91m` at P = 512, worst rank | 13.3 MiB | 12.6 MiB |
| on many ranks: frames freed after the passes, and a large class's block after its stage | the same | 12.5 MiB | 11.7 MiB |
| there too: piles, notices and the room of rows that left | the same | 11.7 MiB | 11.1 MiB |
| those two by `MADV_DONTNEED`, and not by unmapping | the same, core-seconds over keeping all | 80 | 22 |

### How small terms are tested

Both ways are in the product, since wide keys and small ranks cannot pay for the planes' tables. They give the same bits. Builds at P = 12, in seconds:

| | lattice | hub | scrambling | chemistry |
| --- | --: | --: | --: | --: |
| one key at a time, a lookup for each nibble | 2.91 | 1.67 | 2.96 | 0.43 |
| byte planes | 2.56 to 3.07 | 1.48 | 2.64 | 0.31 |

Testing by coset alone was not built. On paper it calls far more rows, since a lattice's cosets hold many classes, and a row that moves costs three that stay.

### Which rows to send

The losing design is in [`experiments/askers-first`](../experiments/askers-first). Build in seconds, and worst rank in MiB, on 12 cores:

| P | way | lattice | hub | scrambling | chemistry |
| --: | --- | --- | --- | --- | --- |
| 12 | send every row that a gate acts on | 3.32, 75 | 1.56, 57 | 2.34, 65 | 0.57, 18 |
| | askers go first | 4.14, 76 | 2.02, 58 | 3.37, 84 | 0.58, 13 |
| | a gathered filter | 2.56, 63 | 1.51, 47 | 2.54, 68 | 0.32, 9.8 |
| 256 | send every row | 5.99, 5.7 | 3.21, 5.0 | | 2.18, 2.9 |
| | askers go first | 6.91, 5.7 | 3.44, 5.1 | | 2.72, 2.4 |
| | a gathered filter | 4.79, 9.7 | 3.03, 6.4 | | 1.63, 2.3 |
| | the filter while it is small, and else every row | 5.32, 6.3 | 3.21, 5.0 | | 1.68, 2.3 |

The filter is the fastest, but it does not shrink with P, so the product takes the last row. Askers that go first look at every row twice in this patch,
which a flag in the row would spare. That is about a sixth of their time, and not enough to win.

## What failed

| tried | result |
| --- | --- |
| blocks of 512, 1,024 and 2,048 terms | no difference |
| passes of over 1 MiB | no faster, and more memory |
| classes of up to 20,000 and 60,000 terms, where ranks have room | a sixth to a half fewer stages, but as many rows move. Hubbard took 8.9, 10.2 and 9.3 s, and the hub 2.8, 3.2 and 3.1. Only scrambling gained, from 8.6 to 5.9 and 7.2 s |
| smaller classes on a deep circuit, for balance | no gain, and more memory. Dealing them out did what this should have |
| a hard limit on classes that grows with a rank's share | little gain, and sizes then depend on P |
| AVX-512 for the whole build, as the compiler uses it | within the noise on five shapes |
| skipping askers that an earlier one has paired | within the noise, even on `one-coset` |
| lookups of zeros as one pipelined loop | 70 ns for 54. A prefetch does not retire until its page is found, and a long loop has only a few in flight |
| their prefetches in loops of their own | 54 ns again |

Wrong guesses: that the kernel's guard against speculative stores slowed the ranks; that waiting meant imbalance, where one slow virtual core made most of
it; and several more from profiles of builds without link-time optimisation, in which small functions are not inlined.

## Against the releases

Sixteen processes on an idle machine with AVX2, default commits, shapes at seed 5519, and medians of three runs in turn with `752b25e`. The aims were 3 times
for the first four rows and twice for the others.

| job | build, s: release, now | ratio | evaluation, s | worst rank, MiB |
| --- | --- | --: | --- | --- |
| `ising-91m` | 23.8, 15.0 (15.0 to 18.1) | 1.6 | 0.99, 0.93 | 326, 310 |
| lattice | 5.22, 2.16 | 2.4 | 0.50, 0.50 | 74, 48 |
| hub | 3.37, 1.29 | 2.6 | 0.22, 0.20 | 61, 41 |
| scrambling | 5.47, 2.16 | 2.5 | 0.20, 0.18 | 72, 57 |
| chemistry | 0.80, 0.29 | 2.8 | 0.016, 0.015 | 12, 7.8 |
| deep | 4.60, 1.85 | 2.5 | 0.44, 0.32 | 56, 47 |
| wide | 6.35, 3.36 | 1.9 | 0.53, 0.53 | 123, 88 |
| one-coset | 0.74, 0.61 | 1.2 | 0.013, 0.016 | 33, 29 |

`0d72736` was not timed in turn. By its earlier figures, its builds are still faster on the first four: 11.6, 1.8, 0.77 and 0.95 s. At seed 907 the worst rank is under that release's
on every shape but scrambling, which has 55 MiB for 45: all of its rows move in each stage, and are held in the bins and the piles at once.

## What remains

### Time

| work | measured, ns | least on paper, ns | the limit |
| --- | --: | --: | --- |
| sweeping a row: its maps 10, scaling and sorting 10, finding askers 4 | 25 | about 6 | three passes over 21 bytes at 5 GB/s a core, and 100 shuffles for 32 rows |
| moving a row: frame 6, rings 7, pile 14, bin 21, block 20 | 70 | about 25 | five copies of 24 bytes through memory |
| a pair in a block, and its record | 55 to 85 | about 25 | 250 instructions |
| a lookup of a zero 54, growing its table 20, its notice and answer 30 | 100 | about 35 | two dependent misses of 11 ns each, measured alone with 12 cores at it |

No function has over a tenth of a build. The next gain is therefore fewer rows and not faster ones: a sixth to a quarter of the stages of the Hubbard, hub and
scrambling circuits are given up after their rows have moved, and a scrambling circuit moves six rows for each pair.

Python's propagator takes 1.55 times as long as the bundled one, where 1.3 was the aim. Its example's numpy rules alone add a third, and its blocks of 32,768 terms
leave the cache. Blocks of 16,384, 8,192 and 4,096 took 5.2, 6.3 and 7.1 s on `ising-10m`, against 5.2.

### Separate machines

`ising-91m` on one-core virtual machines with default commits, in turn with `752b25e`: 33 s against 45.5 at P = 512 on 32, and 22 s against 35 at 4,096 on 256. The aims
were 2.5 and 3.5 times. That release saved nothing during a first build, and this one writes 4 to 20 GB. Timelines without commits, in seconds:

| machines | build | computing: median machine, slowest | posting | bytes, GB | rounds and reductions | from the last rank's arrival to the end | rounds with late lanes, and their extra exchanges |
| --: | --: | --- | --: | --: | --: | --: | --- |
| 32 | 29 | 10.1, 16.5 | 1.7 | 17 | 238 | 9.5 | 38, 0.8 s |
| 256 | 19 | 3.2, 5.7 | 0.2 | 22 | about 215 | 10.3 | 39, 2.0 s |

On 32 machines the slowest core computes for over half of the build, and the tunnel carries 530 MB each way on the same core. On 256, half is the network's latency and its
[stalls](cost-of-a-round.md#the-stalls). Late lanes are nearly all the pruning's, where a large group's requests go to one rank. A larger quota for a lane would spare
them, at the cost of the bound on what a rank may be sent. The aim of 200 collectives needs the verdict to ride on a pass.

Collectives of a build at P = 64, from timelines, beside those of the engine with homes:

| | lattice | hub | scrambling | chemistry | deep | wide | one-coset |
| --- | --: | --: | --: | --: | --: | --: | --: |
| homes | 629 | 597 | 708 | 637 | 4,218 | 1,281 | 197 |
| travelling | 246 | 210 | 278 | 394 | 2,086 | 522 | 50 |

Chemistry is not halved, since each of its small stages takes three collectives to gather.

### Memory

The aim was 2 MiB and 50 bytes a term, which is 10.5 MiB for `ising-91m` at P = 512. It has 10.8. While it still kept its scratch, a middling rank held this at its peak, in KiB:

| process | filed zeros | links | pairs and roots' keys | rows | notices and answers | frame | piles | blocks and the rest |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1,580 | 2,864 | 2,592 | 2,456 | 436 | 836 | 552 | 400 | 570 |

What lasts is 48 bytes a term, and a stage's scratch added 13. The pruning and the replay stay under 8.2 MiB. That table was first read as proof
that the aim was out of reach. But no two large parts of the scratch are in use at once, and freeing each in turn left only 5 bytes a term.

| tried | result |
| --- | --- |
| passes of 3, 2 and 1 bytes a term, for 4 | 12.5, 12.7 and 12.1 MiB, for 12.6, with 17, 44 and 110 more rounds. A stage of several passes cannot land them in the notices' memory |
| classes of 2,560 terms | 3.3 MiB for 3.4 on `ising-10m` at P = 448, and 14 more rounds |
| a link as its distance from the one before in its group | counted, not built: 32% of the Ising circuit's links are near, which saves 0.4 MiB, and 5% of a lattice's |
| dropping the bits of a fingerprint that its slot implies | on paper, 5 bits with linear probing, since a term may lie 2,000 slots from its first |

The design that would go well under the aim stores no link of a zero. The pruning would keep, for each term that matters, who needs it next, under its
fingerprint, and look each visit up there. The build's answers would shrink to a bit, and its table to 10 bytes a slot. On paper that saves 3 MiB, for
a sixth more time, a quarter more bytes and one more round a stage. It is not built.
