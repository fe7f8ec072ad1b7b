# One machine against its peers, with shelves

The manual's figures were older than the shelves, the shorter rows and the placing of groups. Several targets had never been run at all.
These runs are of `a130c89`, with link-time optimisation and default commits. Shapes have the unused seed 70423.

The machine is a virtual AMD EPYC of family 26, with 32 cores and AVX-512, under Linux 7.3. Timed jobs had cores of their own, but shared the last cache, the memory
and the disk with other work. We had meant to reuse monoprop's long runs from [the earlier record](one-machine-figures.md). That was of family 25 without AVX-512, so all ran again.

## monoprop 0.9.2

`circuits.py` had two faults. It timed monoprop's first gradient, which is its slowest, and it compared only the last run's value. It now times the second,
and compares every run's value and slopes. None differed by more than 1e-12.

The first repair warmed monoprop up at the build's own point. On the Ising circuit a cosine is 0 there, and its memory rose from 4,838 to 10,874 MiB. That would have flattered us,
so it now evaluates the same point twice.

Each cell has hashferry's three runs, and then monoprop's, on 16 cores. Times are seconds. The load was 10 to 50 for `ising-91m` and the gradient of `ising-10m`.
For the others it rose to 770, since the runs for memory below had the other cores.

| job | build | gradient | value alone | MiB with the gradient | MiB for the value |
| --- | --- | --- | --- | --: | --: |
| `ising-91m` | 15.7 13.5 13.1 / 72.8 69.9 73.1 | 0.453 0.417 0.518 / 18.6 18.7 19.8 | 3.79 3.83 3.57 / 43.6 46.9 48.6 | 3,432 / 39,366 | 477 / 7,088 |
| `ising-10m` | 1.71 1.79 1.67 / 8.04 7.80 7.69 | 0.0656 0.0822 0.0663 / 1.56 1.38 1.54 | 0.358 0.378 0.375 / 3.54 4.20 3.65 | 446 / 4,838 | 108 / 822 |
| `hubbard-10m` | 2.08 2.38 2.20 / 4.88 4.80 4.59 | 0.0757 0.0836 0.0911 / 0.784 0.727 0.905 | 2.02 1.49 1.29 / 3.06 3.79 3.89 | 672 / 3,090 | 305 / 899 |
| `lattice-large` | 1.68 1.77 1.60 / 5.75 5.86 5.10 | 0.152 0.144 0.142 / 0.942 0.968 1.06 | 0.991 1.18 1.11 / 4.28 4.31 4.42 | 631 / 4,187 | 319 / 1,269 |
| `hub-large` | 0.853 0.904 0.896 / 2.79 2.68 2.74 | 0.0626 0.0654 0.0473 / 0.454 0.444 0.376 | 0.529 0.616 0.714 / 2.27 2.32 2.41 | 340 / 2,148 | 293 / 1,291 |
| `scrambling-large` | 1.41 1.20 1.28 / 4.08 3.89 3.99 | 0.0652 0.0459 0.0484 / 0.892 0.810 0.875 | 1.06 1.05 1.14 / 3.05 2.99 3.64 | 385 / 2,227 | 326 / 1,209 |
| `chemistry-large` | 0.239 0.307 0.225 / 3.01 2.70 2.63 | 0.00510 0.00476 0.00559 / 0.0802 0.0744 0.0788 | 0.192 0.215 0.186 / 1.64 1.73 1.89 | 119 / 730 | 114 / 518 |
| `deep-large` | 1.46 1.73 1.61 / 4.56 4.58 4.12 | 0.246 0.167 0.227 / 0.749 0.550 0.539 | 0.438 0.358 0.407 / 3.13 3.16 3.25 | 657 / 3,125 | 56 / 107 |
| `wide-large` | 3.13 3.41 3.24 / 15.0 16.4 14.9 | 0.239 0.238 0.239 / 0.886 1.04 1.14 | 1.88 2.20 2.08 / 15.1 15.0 12.1 | 848 / 8,671 | 462 / 4,558 |
| `one-coset-large` | 0.563 0.547 0.604 / 4.40 4.70 4.52 | 0.0136 0.0149 0.0140 / 0.314 0.302 0.391 | 0.219 0.227 0.245 / 4.71 4.73 5.01 | 242 / 1,499 | 190 / 965 |

We feared that such a load hurts monoprop's threads more than our processes, so the smaller jobs ran again at a load of 35 to 100. Both sides were mostly slower then.
The manual has this second set.

| job | build | gradient | value alone |
| --- | --- | --- | --- |
| `ising-10m` | 1.76 1.60 1.58 / 7.33 7.17 7.08 | 0.0698 0.0516 0.0543 / 1.46 1.19 1.78 | 0.430 0.438 0.443 / 5.12 4.86 4.92 |
| `hubbard-10m` | 3.03 3.14 2.67 / 6.37 5.97 5.94 | 0.101 0.140 0.0972 / 1.07 1.01 1.13 | 1.67 1.71 1.65 / 4.06 3.93 4.17 |
| `lattice-large` | 1.70 1.96 1.92 / 5.92 5.81 6.57 | 0.153 0.236 0.166 / 1.02 0.891 1.14 | 1.16 1.08 1.17 / 5.02 4.95 4.87 |
| `hub-large` | 1.03 1.37 1.10 / 4.23 4.88 4.28 | 0.0593 0.0986 0.0873 / 0.767 0.625 0.655 | 0.766 0.566 0.808 / 2.70 2.96 2.70 |
| `scrambling-large` | 1.78 1.54 1.53 / 4.47 4.68 4.38 | 0.0731 0.0713 0.0681 / 0.819 0.801 0.889 | 1.06 1.11 1.15 / 3.45 3.48 3.61 |
| `chemistry-large` | 0.296 0.267 0.266 / 2.76 3.09 2.95 | 0.00571 0.00755 0.00834 / 0.0843 0.117 0.0892 | 0.251 0.401 0.454 / 2.37 2.41 2.71 |
| `deep-large` | 1.99 1.90 1.91 / 4.58 5.18 4.90 | 0.226 0.209 0.229 / 0.648 0.635 0.604 | 0.537 0.514 0.561 / 4.03 4.12 4.40 |
| `wide-large` | 3.90 3.76 3.67 / 16.6 15.5 15.8 | 0.262 0.253 0.260 / 0.970 1.00 1.05 | 3.87 2.45 2.51 / 23.7 16.9 15.2 |
| `one-coset-large` | 0.672 0.664 0.696 / 5.31 5.41 5.32 | 0.0195 0.0157 0.0187 / 0.353 0.371 0.341 | 0.258 0.234 0.246 / 4.90 5.15 5.16 |

The targets were 2.5, 4 and 2 times monoprop's speed. **The Hubbard build and the deep gradient miss in both sets, and the wide gradient just misses in the second.**
Profiles of the first two, under load, show no single slow kernel:

- `deep-large` has 4,096 terms a rank. In its evaluation, 47% of the samples are in the loop that waits for other ranks.
- In the Hubbard job, that loop has 21%, and no other function has 5%.

For the value alone, hashferry ends with fewer terms than monoprop: 1.7 million against 91 in `ising-91m`, and 8.4 against 12.5 in the Hubbard quench. With a gradient the counts are equal.

## C++ and Python

The first set had a C++ evaluation at 3.8 times the bundled one's time, and its build at 1.34. The wrong guess was that the example's two points shared a wide pass.
A profile showed calls to `Enumerate::next` and `array::try_map` instead. That library had been built incrementally, with 64 code units and no link-time optimisation.
With the project's own release profile the gap is gone. We did not find out which of the three settings does the harm. A Rust solver's own profile governs the engine too, so that is worth knowing.

At P = 16, under a load of about 40:

| job | rules | build, s | mean of two evaluations, s | private MiB a rank |
| --- | --- | --- | --- | --: |
| `ising-10m` | bundled | 1.65 1.58 1.70 | 0.067 0.095 0.103 | 26.0 |
| | C++ | 1.71 1.49 1.68 | 0.099 0.084 0.083 | 26.5 |
| | Python | 2.73 2.77 2.75 | 0.078 0.088 0.082 | 47.2 |
| `ising-91m` | bundled | 16.4 13.4 13.5 | 0.767 0.764 0.760 | 212 |
| | C++ | 15.7 13.6 13.7 | 0.926 0.784 0.820 | 213 |
| | Python | 20.9 20.4 19.9 | 0.773 0.794 0.779 | 234 |

**Python's build misses the target of 1.3.** In the smaller job, the interpreter has 13% of the samples and numpy 8%.

## The worst rank

`benchmarks/memory.json` has each run, one for each point, on 16 crowded cores. The worst rank of `ising-91m` falls at each doubling, also under one fixed budget. All four targets for its size are missed:

| MiB | P = 512 | target | P = 4,096 | target |
| --- | --: | --: | --: | --: |
| ample memory | 8.66 | 8.5 | 2.96 | 2.9 |
| the least budget | 7.62 | 6.5 | 2.95 | 2.6 |

From P = 1,024 on, the least budget is above the peak with ample memory, so it squeezes out little or nothing. At 4,096 it is 1.65 times the peak.
The three runs there gave 2.95, 2.96 and 3.12, which shows how much one run can vary. The plans of the synthetic jobs are 1.15 to 1.46 times their peaks.

## The least memory, and a plan on the disk

At P = 8, in bytes a term. The disk's figure varies widely between equal runs: from 33 to 70 for the lattice with ample memory.

| | `ising-91m` | lattice | hub | scrambling | wide | chemistry | ansatz | many-pairs | dense-keys | large-observable |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| million terms | 91.3 | 12.4 | 12.1 | 14.9 | 23.7 | 3.2 | 7.9 | 8.0 | 9.2 | 5.3 |
| memory | 22.5 | 32.1 | 29.7 | 25.9 | 25.0 | 51.9 | 40.0 | 89.3 | 105.2 | 35.0 |
| disk | 55 | 47 | 26 | 32 | 65 | 30 | 61 | 173 | 86 | 29 |
| an evaluation reads | 37 | 47 | 0 | 0 | 37 | 0 | 53 | 136 | 0 | 0 |

`least_memory.py --at` then ran each of three jobs in turn, with no limit and with one a little over its least. The bits were the same.

| job | limit | reads | load | evaluation from memory, s | from the disk, s | ratio of medians |
| --- | --: | --: | --: | --- | --- | --: |
| `ising-91m` | 26 | 32 | 60 to 90 | 1.03 0.94 0.96 | 2.37 1.83 2.70 | 2.5 |
| lattice | 37 | 40 | 50 to 80 | 0.35 0.30 0.33 | 0.49 0.53 0.50 | 1.5 |
| | | | about 260 | 0.68 0.81 0.75 | 1.35 1.17 1.23 | 1.6 |
| wide | 27 | 34 | 50 to 80 | 0.48 0.56 0.51 | 0.89 0.85 0.91 | 1.7 |
| | | | about 260 | 0.41 0.36 0.38 | 0.58 0.80 0.64 | 1.7 |

**All miss the target of 1.3.** The large job reads 2.9 GB, so the target needs 2.3 GB/s. It got 1.1 to 1.6 from a disk that others were using, and that reads about 2 at best.
At 200 MB/s the reading alone would take 15 s. That is arithmetic: the benchmarks have no way to cap a disk's speed. The limit also lengthened that job's build from 24.8 to 28.6 s.

## Features

Seconds for the whole job at P = 16, under a load of 15 to 40. Both circuits drop so much that no error is estimated.

| | no errors | default | `--no-commit` |
| --- | --- | --- | --- |
| `ising-91m` | 16.3 15.3 15.7 | 14.9 15.6 15.8 | 15.1 16.0 15.2 |
| `lattice-large` | 2.56 2.53 2.48 | 2.37 2.49 2.61 | 2.54 2.65 2.48 |

In those nine runs of `ising-91m`, the first evaluation took 0.94 to 1.13 s, and the second 0.49 to 0.56.

`noise.py few-angles profile`, at P = 4 under a load of 60 to 90. It has no reference, but each job gave the same value in all its runs.

| | build, s | evaluation, s | errors, ms | worst rank, MiB |
| --- | --- | --- | --- | --: |
| `ising-10m` | 5.03 5.43 4.70 | 0.190 0.183 0.164 | | 105 |
| 1 channel after each gate | 6.20 6.96 5.66 | 0.327 0.326 0.254 | | 178 |
| 3 or 9 for each gate, after each step | 7.36 8.48 7.47 | 0.246 0.269 0.242 | | 157 |
| 3 or 15 after each gate | 13.6 13.7 14.8 | 0.374 0.347 0.437 | | 215 |
| the same at rates of 1e-4 | 11.4 10.7 11.1 | 0.302 0.239 0.265 | | 161 |
| a quench of 8 by 8 | 3.99 4.60 4.01 | 0.228 0.212 0.180 | 24 28 29 | 112 |
| with `term_values` | 4.46 4.41 4.03 | 0.298 0.338 0.239 | 39 53 46 | 112 |

The quench took 4.54, 5.02 and 4.27 s in all, and 4.85, 5.00 and 4.36 with `term_values`. [Earlier runs](term-values.md) saw no change in its evaluation. These do, and we do not know why.

The manual's rows for `--fit`, `max_terms` and [Open MPI](fewer-wakes-and-packets.md) were not run again.

## Figures that left the manual

The worst rank in MiB, without commits, on circuits with parts that cannot be divided. The first two rows are of `30f970d`, and the others of `94b79f1`.
`cargo test --test end_to_end memory::shapes` still runs such circuits under the very budget that `plan` gives.

| circuit | P = 4 | 16 | 64 | 256 |
| --- | --: | --: | --: | --: |
| 12,000 gates on 6 qubits | 15.4 | 7.6 | 4.6 | 3.4 |
| 1,024 terms with 16,384 factors each | 3.6 | 3.0 | 2.7 | 2.4 |
| 4,096 terms with 2,000 factors each | 13.9 | 10.7 | 9.0 | 6.5 |
| coupled cluster, a million terms | 14.6 | 5.5 | 2.4 | 2.1 |
