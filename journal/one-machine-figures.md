# The figures of one machine, with stages and routers

Stages and routers were designed for separate machines, and every figure in [the manual](../docs/speed.md) predated them.
So we took the figures again on idle machines, beside 0.1.0 (`0d72736`) and the peers.

The Pauli rows are from one machine and the tree of about `86b045a`. The rest are from a second machine and `1dfdb8b`. A
short script ran the contenders of `benchmarks/contenders.py` in turn, with shapes from the unused seed 6113. All answers agreed.

## Every run

A cell holds three builds / three last evaluations, in seconds. The last columns are 0.1.0's median over today's, so above 1
is a gain.

| job | P | today | 0.1.0 | monoprop, pared | monoprop, whole | build | evaluation |
| --- | --: | --- | --- | --- | --- | --: | --: |
| `ising-91m` | 16 | 27.1 24 24.5 / 1.04 0.97 0.945 | 19 16 15.1 / 4.52 4.12 4.37 | 61.2 60.2 63.2 / 27.6 24.4 27.5 |  | 0.65 | 4.51 |
| `ising-10m` | 16 | 2.43 2.42 2.46 / 0.103 0.111 0.101 | 1.46 1.54 1.52 / 0.299 0.302 0.321 | 5.34 6.85 5.87 / 1.69 1.72 1.58 | 4.9 5.18 4.87 / 1.64 2.48 2.38 | 0.63 | 2.93 |
| `lattice-large` | 16 | 4.61 5.03 5.13 / 0.356 0.51 0.503 | 1.38 1.99 1.87 / 0.291 0.531 0.496 | 3.77 5.18 5.23 / 0.839 1.35 1.41 | 3.64 4.61 4.58 / 1.6 1.72 1.98 | 0.37 | 0.99 |
| `chemistry-large` | 16 | 0.779 0.79 0.8 / 0.0156 0.0175 0.0197 | 0.42 0.423 0.411 / 0.0189 0.019 0.0193 | 2.19 2.1 2.24 / 0.0672 0.0617 0.0649 | 1.96 1.89 2 / 0.596 0.531 0.592 | 0.53 | 1.09 |
| `ising-10m` | 4 | 6.1 6.04 6.21 / 0.23 0.228 0.302 | 2.65 2.74 2.86 / 0.638 0.669 0.666 |  |  | 0.45 | 2.90 |
| `ising-10m` | 1 | 19.8 20.2 20.7 / 0.69 0.757 0.7 | 9.36 10.8 10.1 / 2.4 2.76 2.65 |  |  | 0.50 | 3.79 |

| job, P = 16 | link | today | 0.1.0 | MPI, best mode | build | evaluation |
| --- | --- | --- | --- | --- | --: | --: |
| `uniform-9m` | shared memory | 0.464 0.435 0.444 / 0.268 0.204 0.265 | 0.438 0.416 0.377 / 0.281 0.28 0.227 | 0.869 0.752 0.757 / 0.383 0.376 0.339 | 0.94 | 1.06 |
| `zipf-9m` | shared memory | 0.476 0.372 0.385 / 0.198 0.147 0.154 | 0.4 0.319 0.35 / 0.182 0.138 0.148 | 0.752 0.603 0.651 / 0.325 0.229 0.284 | 0.91 | 0.96 |
| `xor-9m` | shared memory | 0.336 0.208 0.267 / 0.183 0.0886 0.115 | 0.327 0.234 0.236 / 0.175 0.095 0.116 | 0.378 0.295 0.339 / 0.154 0.0974 0.15 | 0.88 | 1.01 |
| `hot-keys-large` | shared memory | 1.55 0.776 0.971 / 0.654 0.431 0.457 | 1 0.684 0.849 / 0.633 0.4 0.499 | 1.8 1.38 1.45 / 0.511 0.473 0.53 | 0.87 | 1.09 |
| `uniform-9m` | TCP | 0.794 0.586 0.553 / 0.609 0.498 0.54 | 0.49 0.433 0.409 / 0.319 0.267 0.257 | 2.27 1.94 2.06 / 2.54 1.91 2.09 | 0.74 | 0.49 |
| `zipf-9m` | TCP | 0.717 0.541 0.599 / 0.439 0.361 0.339 | 0.463 0.381 0.397 / 0.27 0.218 0.189 | 2.32 1.74 1.87 / 2.47 1.72 1.84 | 0.66 | 0.60 |
| `xor-9m` | TCP | 0.455 0.378 0.375 / 0.333 0.294 0.341 | 0.329 0.259 0.29 / 0.246 0.15 0.202 | 0.463 0.386 0.459 / 0.363 0.263 0.329 | 0.77 | 0.61 |
| `hot-keys-large` | TCP | 1.22 1.05 1.25 / 0.796 0.937 0.904 | 0.922 1.09 0.936 / 0.598 0.696 0.633 | 1.65 1.69 1.84 / 0.603 0.758 0.684 | 0.77 | 0.70 |

MPI's modes were all tried in the first lap, and the best were repeated. That lap was the slowest for most programs.

| | today | 0.1.0 |
| --- | --: | --: |
| `ising-91m`: worst rank, MiB | 326 | 484 |
| written, MiB | 1,817 | 7,913 to 11,584 |
| whole job of three points, s | 30.7, 27.3, 27.8 | 35.0, 29.5, 28.7 |
| `ising-10m`, the same | 2.78, 2.80, 2.79 | 2.41, 2.51, 2.54 |
| `lattice-large`, the same | 5.86, 6.69, 6.80 | 2.31, 3.65, 3.41 |

Sixteen points of `ising-10m` in two passes took 0.122, 0.0981 and 0.0842 s each in the first, and 0.0722, 0.0879 and 0.0775 in
the second. The third pair of runs for the cost of commits was dropped for lack of time.

## Targets

| target | reached | |
| --- | --- | --- |
| evaluations no slower than 0.1.0's, and 2x as an aim | 2.9 to 4.5x on Ising; 1.09 on chemistry; 0.99 on the lattice, within the noise | aim **missed** on both shapes |
| no circuit slower than in 0.1.0 | every build takes 1.5 to 2.7 times as long, and 3.3 in the worst lap | **missed** |
| evaluations 4x monoprop's | 28 and 16 on Ising; 3.7 on chemistry; 2.7 on the lattice | **missed** on both shapes |
| builds 2x monoprop's | 2.5 and 2.0 on Ising; 2.5 on chemistry; 0.91 on the lattice | **missed** on the lattice |
| eight points in four times the time of one | about 6 times, with the one point from the other machine | **missed** |
| shared memory no slower than 0.1.0 | builds 0.87 to 0.94; evaluations 0.96 to 1.09 | builds **missed** |
| TCP no slower than 0.1.0 | builds 0.66 to 0.77; evaluations 0.49 to 0.70 | **missed** |
| no slower than MPI | all but two TCP evaluations: 0.99 on `xor-9m`, 0.76 on `hot-keys-large` | **missed** there |
| commits cost at most 1.15 | 0.99 and 1.03 | met |
| tiny jobs within 0.3 s, and 10 s at 4,096 | 0.02 and 2.0 s | met |
| memory under the ceiling, falling 1.25x at each doubling | every point | met |
| a machine's total at most 1.8 MiB a rank on `xor-90m` at 4,096 | 1.54, but with all ranks under one agent | met on one machine only |
| `plan` within 1.5x of the peak | 1.54 to 1.62 on `xor-90m`, and 1.18 to 1.41 on the others | **missed**, so `memory.py` exits with 1 |

On one machine the slower build pays back after 3 evaluations of `ising-91m`, 5 of `ising-10m`, hundreds of the chemistry
job and never on the lattice. We took no new profiles. [The choice of build](staged-or-fitted-build.md),
[the replay](staged-replay.md) and [the routers](routers.md) record where the time goes.

Memory moved little from 0.1.0's. `xor-90m` rose from 8.12 to 9.07 MiB at P = 512 and fell from 2.59 to 2.33 at 4,096.
Routing against traffic doubled on `uniform-90m`, from 0.10 to 0.23 or more.

## What was not taken again

The manual dropped these, and its history has them: the times of the 90-million-term synthetic jobs against MPI, the small and
remaining shapes, 12 processes, commits with `--dir` and on synthetic jobs, and memory at P = 1,000. MPI's one memory point stays,
since that program has not changed. These findings came with them:

- At 90 million terms a replay is bound by [access to random slots](memory-bound-replay.md), not by transport. Ten times the
  terms took 11 to 13 times as long, and MPI's took 8 to 15.
- About 8 ms of a build is the start of the processes, which MPI's figure leaves out. That decides the smallest jobs.
- A job that just outlasts 9 s pays for a whole image, about 0.4 s a gigabyte, and so pays the most for its commits.
- `plan` reached 1.9 times the peak for jobs with almost no traffic.

### Waves at 4,096 processes

In 0.1.0, 250 layers of `uniform-90m` built in 2.6 s and evaluated in 1.13 s on 32 cores. Commit `b18c54b`, which replays
layer by layer, took 34.9 and 45 s.
