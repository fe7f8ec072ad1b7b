# Shelves, zones and rails on 32 machines

## The questions

On one host, placing groups by their outputs cut an evaluation's bytes between 32 machines from 3.4 GB to 0.74. But there all machines share the cores, the network is loopback, and they have one disk. So only separate machines can say:

1. Does that halve an evaluation's time, or does latency decide?
2. Are rails no worse where 16 ranks and their router share one core?
3. Now that commits share the shelves' bytes, how much of a build of 1.16 billion terms can a crash lose, and what do commits and a lost machine cost?

The targets are set for 32 one-core machines at P = 512, so that is the cluster.

## The first answer: `9e26919` against `30f970d`

That commit had the first versions of the shelf, the zones, the pool of rows, the table of zeros and the rails. It lacked the zeros' incremental save and their homes, the faster replay, and the
pruning's single exchanges. The machines were virtual, and their traffic went through tunnels that use their one core. In one sample of the build, the fastest was idle 67% of the time and the slowest 11%, and up to 17% of a core was stolen. They were slower than those of
[the earlier runs](separate-machines.md), so only figures in one row compare. `benchmarks/hosts.py` ran the two in turn, with default commits and no errors. The shapes have seed 5113.

| job | runs | build, s | evaluation, s | worst rank, MiB | written, GB |
| --- | --: | --- | --- | --- | --- |
| `ising-91m` | 2 | 29.9 to **41.8 and 48.7** | 3.9–5.6 to 2.5–5.4 | 10.88 to 9.52 | 11.2 to 14.5 |
| `lattice-large` | 1 | 20.6 to 22.1 | 2.94 to 2.07 | 3.61 to **3.80** | 2.1 to 2.4 |
| `hub-large` | 1 | 8.5 to **13.6** | 1.18 to **1.44** | 3.35 to 3.17 | 0.8 to 1.0 |
| `zipf-9m` | 1 | 7.6 to 8.6 | 7.0 to 7.5 | 2.97 to 3.04 | 0.8 to 1.2 |

1. **Latency and the slowest machine decide.** An exchange of 8 MB in all still took a median 34 to 39 ms, about 20 of them after the last rank was ready. One machine came last in 49 of 126.
   Four and a half times fewer bytes gave about 1.3 times the speed.
2. **Every build was slower,** which no run on one host had shown. Pruning with placement took 15 to 22 s where it had taken 6. Its posts had late lanes, so each stage took six spreads and a reduction.
   Without commits, and under a profiler, the build took 38 s, against 49 with them. The kernel and the tunnel took over half of a machine's busy time.
3. **The large build was still not saved.** `benchmarks/saving.py` ran once. The build took 411 s, and no commit came between 8 and 294 s. An answer took 12 to 14 s, and 39 with a frozen machine:
   4 s to notice, 8.5 to resume, and the evaluation again. The bits were the same. The release was not run at this size on these machines.

The wrong guess was that bytes were the whole cost between machines. A round costs these machines 20 to 40 ms whatever it carries, and the placement had added 64 rounds to the build.

## The second questions

Since then the pruning's posts take one exchange each, most notices stay on their machine, cuts save only what changed of the zeros, and the pace prices them anew. Rehearsals in namespaces share one host's cores,
so they cannot show what a round or a second copy costs a machine with one core. Is the build still slower than the release's? And how much of the large build can a crash lose now?

## The second answer: `5d399ad` against `30f970d`

These were other machines of the same kind, and faster. The method was the same. The shapes have seed 6421. Each cell has the release first.

| job | runs | build, s | evaluation, s | worst rank, MiB | written, GB |
| --- | --: | --- | --- | --- | --- |
| `ising-91m` | 3 | 26.4 (26.3–28.4) to **29.9** (28.9–31.2) | 3.80 (3.24–3.83) to 2.47 (2.42–2.81) | 10.88 to 9.57 | 11.3 to 12.8 |
| `lattice-large` | 1 | 13.0 to 13.2 | 1.50 to **2.55** | 3.62 to **3.75** | 1.7 to 1.9 |
| `hub-large` | 1 | 7.4 to 7.2 | 0.77 to 0.76 | 3.24 to 3.05 | 1.0 to 1.1 |
| `zipf-9m` | 1 | 4.2 to 3.9 | 3.2 to **3.6** | 2.93 to 3.01 | 0.9 to 0.9 |

The build went from half as slow again to 13% slower. The lattice's evaluation had been faster in the first answer, and single runs cannot tell noise from a loss.

The build of 1.16 billion terms ran once each way. It took 206 s without commits, and **277 s with them,** the plan's commit included. Commits came at 8, 183, 198, 233 and 277 s, so a crash could lose 178 s, or 64%.
By arithmetic the new pace should have lost a quarter. Second copies travelled from 60 s on, and so were paid for, but no cut used them until 183 s. That is the worst of both rules, and it is not settled.
An answer took 10 to 13 s, and 41 with a frozen machine.

## One quiet host, with default commits

The same two commits ran in turn, three times each, on an idle machine of 32 cores, with errors off. Jobs of 16 processes had 16 cores. The shapes have seed 7349. Memory was ample, so plans stayed in it.

| job | P | build, s | evaluation, s | worst rank, MiB |
| --- | --: | --- | --- | --- |
| `ising-91m` | 16 | 16.2 (15.4–19.3) to **19.0** (18.7–19.5) | 1.10 (0.93–1.20) to 0.81 (0.76–0.88) | 311 to 240 |
| `lattice-large` | 16 | 2.14 (2.02–2.17) to **2.56** (2.32–2.71) | 0.46 (0.38–0.46) to 0.42 (0.40–0.43) | 50 to 43 |
| `hub-large` | 16 | 1.21 (1.17–1.27) to 1.24 (1.16–1.27) | 0.19 (0.15–0.20) to 0.18 (0.16–0.18) | 40 to 25 |
| `scrambling-large` | 16 | 2.17 (2.03–2.30) to 1.84 (1.56–1.85) | 0.17 (0.16–0.17) to 0.15 | 52 to 28 |
| `wide-large` | 16 | 3.47 (3.47–3.55) to **4.41** (4.41–4.59) | 0.59 (0.45–0.60) to 0.55 (0.47–0.57) | 90 to 56 |
| `zipf-9m` | 16 | 0.53 (0.53–0.55) to 0.49 (0.40–0.56) | 0.19 to 0.17 (0.15–0.21) | 30 to 30 |
| `ising-91m`, as 32 machines | 512 | 15.6 (15.6–17.8) to **17.8** (17.7–18.6) | 1.81 (1.62–1.87) to 1.07 (1.06–1.09) | 11.1 to 9.5 |

Each part had been timed alone, on a loaded host and without commits, and had shown builds 1.0 to 1.3 times as fast. Together and with commits, most are slower. Time the default before believing a gain.

A further comparison, of `f128eea`, tried to split that loss. Its machine was unsteady: the release's own build ranged from 12 to 21 s. These are the builds of `ising-91m` at P = 16, in the order of the runs:

| | `30f970d` | `f128eea` |
| --- | --- | --- |
| default commits | 21.0, 13.9, 12.2 | 20.9, 18.5, 19.6 |
| `--no-commit`, the record on a disk | 16.6, 14.5, 12.2 | 14.9, 17.0, 16.3 |
| `--no-commit`, all in memory | 15.3, 11.7, 13.8 | 12.9, 14.3, 17.9 |

By the medians, the disk costs about 2 s and the way through the store 3 more, and the computing itself is no faster than the release's.
