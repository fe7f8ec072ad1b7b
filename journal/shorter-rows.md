# Shorter rows, and what is left of the forward pass

## The problem

Under a cgroup's limit, a gradient took 35 to 38 bytes a term on the lattice, hub and wide shapes, where the aim was 34. And the build's computing was no faster than the release's, where the aim was 1.5 times.

Figures are from a virtual machine with 32 Zen 5 cores and no hardware counters. Timed jobs had cores of their own, but the others had a load of 60 to 400, and shared the memory and the last cache. Shapes have seed 3301 unless it says otherwise.

## Where the time goes

Counters and clocks in one rank at P = 8, before any change. Counts are millions, and times are seconds.

| job | rows swept | rows sent | notices | pairs | finding askers | sweep and passes | blocks | waiting for the verdict |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-91m`, recorded | 47 | 16 | 63 | 56 | 0.51 | 10.7 | 4.7 | 0.90 |
| the same, the value alone | 46 | 17 | | 56 | 0.52 | 1.8 | 3.1 | 0.82 |
| lattice, the value alone | 35 | 10 | | 7.4 | 0.21 | 0.95 | 0.52 | 0.13 |
| Hubbard, likewise | 49 | 13 | | 8.0 | 0.26 | 1.28 | 0.78 | 0.20 |
| hub, likewise | 9.1 | 4.5 | | 3.4 | 0.08 | 0.27 | 0.22 | 0.08 |
| scrambling, likewise | 23 | 22 | | 4.1 | 0.22 | 0.79 | 0.59 | 0.07 |
| deep, likewise | 3.7 | 3.7 | | 12 | 0 | 0.10 | 0.34 | 0.13 |

Small programs gave the machine's limits, and profiles the cost of short loops:

| limit | so |
| --- | --- |
| a fresh page takes 2.5 µs, and 6 as part of a huge one | a byte on a scratch shelf costs more in faults than in all of its copies |
| a far cache line takes 5.5 ns, with many under way | a zero's three lines take 20 ns, where its lookup takes 34 to 43 |
| loops over rows run about eight instructions a nanosecond | a swept row's 21 ns are about 160 instructions, in a dozen loops of which none has a quarter |

## Memory

| change | saves | by itself |
| --- | --- | --- |
| a visit has four bytes. The stage that outgrows them is undone, and all rows are rewritten | 1 byte a recorded row, on the wire too | |
| a tag loses the bytes that chose its pile, on ranks with over half a million rows | 1 or 2 bytes of a row that has moved | with the next, 31.3 to 29.5 MiB for the hub's value at P = 8 |
| piles of 8,192 terms for 2,048, past 128 piles | half a sheet for each pile | |
| the pool has no huge pages under 128 MiB | the last one's slack | there, 29.5 to 28.0. Any cost in time was within the noise, which was a tenth or more |
| a key of over eight words leaves out its empty ones | 9 of 30 bytes on the wide chain | with the tags and piles, 76 to 51 MiB |
| a first order drops its largest path once the circuit's largest sine cannot make it ask | 5 of 39 bytes on the chemistry circuit | with the visits, 18.4 to 16.1 MiB |

A tag of one byte takes more classes for one. That is safe, since a block goes by fingerprints, but it can end a stage a gate sooner. The scrambling circuit took 6% more rounds.

The least memory under a cgroup's limit, at P = 8 and seed 5501, in bytes a term:

| | hub | wide | lattice | chemistry |
| --- | --: | --: | --: | --: |
| `938a364` | 35.6 | 38.1 | 35.4 | 61.6 |
| now | 30.4 | 25.2 | **35.6** | **53.2** |

I had taken the lattice's peak for the forward pass's. That now needs 38 MiB a rank, but the evaluation needs 47, so shorter rows gained nothing there. The chemistry job has 3.1 million terms. Its rows take 32.5 bytes, which is already the aim
for the whole job, and the processes and the launcher take about 15. The hub's value alone fits in 37 bytes for each term above the cut-off, and not in 36.

## Speed

Each figure is a function's processor time in one pair of profiles, at P = 4.

| change | job | before, ms | after |
| --- | --- | --: | --: |
| the filter's words are fetched before the cosines are applied | lattice: sweep and askers | 1,860 | 1,410 |
| a row's place in the frame is found in a loop of its own | lattice | 640 | 450 |
| the index is searched without branches, and then linked | deep | 1,080 | 760 to 830 |
| vector popcounts for signs and weights | Hubbard | 770 | 300 |
| sheets are walked to the end of the longest of four, and the next are fetched | lattice | 2,040 | 1,890 |

Scratch shelves that keep their pages took the kernel's time for the lattice's value from 1.5 s to 1.0 at P = 16. On the scrambling circuit the filter held back 1% of the rows for an eighth of the time, so it is now seldom made there.
Folded keys cost time. Walking and mapping them at first took twice as long as for plain ones, and a loop-free length won about half of that back.

Against `30f970d` at P = 16, in turn, with default commits and no errors. The new program had no link-time optimisation, and the release had. A build includes the pruning and the commits, which have changed too. The ratio is of the medians.

| job | value alone: release | now | ratio | build: release | now | ratio |
| --- | --- | --- | --: | --- | --- | --: |
| `ising-91m` | 4.17, 4.05, 4.08 | 2.99, 2.87, 2.75 | 1.42 | 13.8, 15.8, 14.0 | 12.8, 12.4, 12.7 | 1.10 |
| lattice | 1.41, 1.36, 1.29 | 0.92, 0.90, 0.95 | 1.48 | 1.71, 1.85, 1.87 | 1.69, 1.69, 1.67 | 1.09 |
| hub | 0.72, 0.69, 0.65 | 0.41, 0.45, 0.41 | 1.68 | 0.81, 0.83, 0.78 | 0.75, 0.70, 0.66 | 1.16 |
| scrambling | 1.66, 1.66, 1.78 | 0.88, 0.96, 0.97 | 1.73 | 1.81, 1.82, 1.80 | 1.27, 1.32, 1.45 | 1.37 |
| Hubbard | 2.24, 2.16, 2.16 | 1.39, 1.42, 1.47 | 1.52 | 2.87, 2.78, 2.85 | 2.61, 2.52, 2.62 | 1.09 |
| deep | 0.93, 0.92, 0.88 | 0.44, 0.43, 0.46 | 2.09 | | | |
| wide | 2.12, 2.12, 2.17 | 1.74, 1.76, 1.80 | 1.20 | | | |

So every build misses its aim, and so does the value alone on three shapes. Against `938a364`, the value alone gained 17% on the lattice, 10% on the scrambling circuit and 5% or less elsewhere. The deep circuit has 454 rounds of a millisecond,
and waits for a quarter of that. Default errors added 5% to the lattice's build, and nothing that showed to the hub's or to the value alone.

One change came after that table. With a gate's askers taken 128 at a time, for 512, the value alone of `ising-91m` took 2.58 to 2.64 s in four runs, against 2.71 to 2.81. Smaller batches, and classes of half or twice the size, did nothing for the deep circuit.

With AVX-512 switched off, the wide chain's value at P = 8 took 3.31 to 3.44 s, where the release takes 3.25 to 3.38. It had been 1.3 times as slow.

At P = 13, a lattice with shuffled qubits, random long-range couplings and a parameter for each gate built 1.15 to 1.3 times as fast as in the release, and gave the value alone 1.5 times as fast. The wide chain with shuffled qubits
took 1.10 to 1.21 s for 1.13 to 1.21. All had smaller ranks.

## Rounds and bytes on many ranks

At P = 512 the forward pass of `ising-91m` has 101 passes and about 66 reductions, and posts 147 bytes a term. The lattice has 108 passes, and sent four rows for each visit. A filter of a byte for each asker would have been as large as a rank's rows, so there was none.
A filter with as few as 1.3 bits for each asker, of which a class sets one, needs no more memory than was allowed before.

These are single runs of a build and one evaluation, as 32 machines on one host with no commits. Bytes are those of the loopback device. Other changes came between the two programs too.

| job | GB | rounds | worst rank, MiB |
| --- | --- | --- | --- |
| lattice | 6.26 to 4.43 | 269 to 244 | 3.62 to 3.23 |
| hub | 2.30 to 2.13 | 136 to 132 | 3.34 to 2.98 |
| `ising-91m` | 12.6 to 12.4 | 331 to 330 | 9.30 to 8.70 |

Nearly half of the Ising circuit's rows ask, so no such filter helps it, and a notice is mostly random bits. Its verdict cannot ride on the next pass, whose sweep destroys what a stage is undone from.

## What failed

| tried | result |
| --- | --- |
| lookups of zeros in one [rolling loop](../experiments/rolling-lookups), to compute while memory is read | 43 ns for 34. A prefetch waits until its page is found, and only a short loop has many looked for at once |
| a pass's notices grouped by region of the table, in a small program | 20 ns either way, for a table of 144 MB. I had blamed the page tables, but the cost goes by cache lines. It falls to 13 only for a million notices at a time, which would take about 4 more bytes a term |
| a scan that [skips vectors](../experiments/skipped-vectors) by the union of their masks, and no search for duplicates among new terms | 906 ms for 890 on the Ising circuit, and the deep one was slower |
| finding the places of arriving rows before copying any | slower by a third or more on the scrambling circuit, and level on the lattice |
| copying rows into the frame with bytes to spare | no gain, and four more bytes for each rank |
| walking eight sheets with their state in memory | no gain, at 19 instructions a row |

Rows that rest could lie in columns, where vectors would sweep them. On paper that saves half of a resting row's instructions, and 13% of the lattice's value alone. It gives the Ising and scrambling circuits next to nothing, since rows
must be dealt out one by one when they move. It would take a second form of row with kernels for three kinds of processor, and was not built.
