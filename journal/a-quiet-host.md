# The figures of 0.3.0 on a quiet host

## The question

The manual's largest process came from single runs under heavy load, and a day's work had never been timed from launch to exit. We had hoped that load explained part of the agent's size.

All runs had a virtual AMD EPYC of family 25 to themselves: 32 cores without AVX-512, and an ext4 disk. Both programs are `cargo build --release`. Drawn circuits have seed 4817, on which nothing was tuned.

## The largest process

`benchmarks/largest_process.py --parts` at `945eb5a1`, under Linux 6.18, with 16 ranks a machine and default commits. Each cell has three runs, in MiB.

| P | the aim | the largest agent, which leads | the largest other agent | the worst rank | a whole machine | seconds |
| --: | --: | --- | --- | --- | --- | --- |
| 512 | 9.5 | 6.32, 6.36, 6.48 | 6.28, 6.24, 6.20 | 8.96, 8.89, 8.97 | 130, 130, 129 | 24, 22, 24 |
| 1,024 | 6 | **6.08**, 5.98, 5.94 | 5.83, 5.76, 5.70 | 5.14, 5.16, 5.07 | 70.0, 70.4, 70.2 | 34, 30, 26 |
| 2,048 | 4.5 | **5.71, 5.71, 5.70** | 5.39, 5.43, 5.50 | 3.79, 3.70, 3.71 | 46.4, 46.6, 46.3 | 37, 43, 44 |
| 4,096 | 3.5 | **5.71, 5.70, 5.68** | 5.12, 5.20, 5.28 | 2.83, 2.85, 2.84 | 31.6, 31.6, 31.6 | 65, 65, 59 |

**The last two miss their aims, and one run at 1,024 does.** The launcher had 2.01 in all. Under load the leader had 6.4, 5.8, 5.6 and 6.0, so our guess about load was wrong.

| the middle run's parts | heap | code | constants | stacks | rings |
| --- | --: | --: | --: | --: | --: |
| the leader at 512 | 3.39 | 1.92 | 0.23 | 0.30 | 0.52 |
| at 4,096 | 3.09 | 1.79 | 0.21 | 0.30 | 0.27 |
| the largest other agent at 4,096 | 2.80 | 1.69 | 0.15 | 0.29 | 0.27 |

An eighth of the terms takes only a tenth off the heap. All else comes to 2.6 MiB, which leaves a heap 0.9 under the aim. [What an agent still holds](what-an-agent-still-holds.md) lists what is in it.

After [the work on the agent's peak](an-agent-at-its-peak.md), and with a fresh order of code, `588f403e` gave these. The manual has the worst of each.

| job, P | the largest agent | the worst rank | a whole machine |
| --- | --- | --- | --- |
| `ising-91m`, 512 | 5.66, 5.72, 5.61 | 8.93, 8.98, 8.93 | 129, 129, 129 |
| 1,024 | 5.18, 5.00, 5.12 | 5.17, 5.21, 5.18 | 69.2, 69.6, 69.6 |
| 2,048 | **4.73, 4.88, 4.84** | 3.77, 3.76, 3.79 | 45.6, 45.6, 45.2 |
| 4,096 | **4.92, 5.02, 4.75** | 2.88, 2.89, 2.86 | 31.0, 30.9, 30.6 |
| `uniform-90m`, 1,024 | 4.20, 4.27, 4.30 | 6.72, 6.70, 6.70 | 95.4, 95.6, 95.5 |
| `zipf-90m`, 1,024 | 5.52, 5.52, 5.43 | 7.76, 7.77, 7.77 | 93.1, 92.7, 92.8 |

**The last two aims are still missed, and the largest process does not fall from 2,048 to 4,096.** There the leader has 2.6 to 2.9 of heap and 1.4 of code, and the largest other agent has 4.4 to 4.6 in all.

## A day's work

`benchmarks/day.py --seed 4817` on 16 ranks: 3 builds and 100 gradients with default settings, from launch to exit. The new program is `b2285ce5`. The aim was a third of the time of `6feeafd2`. All values agree to 1e-6.

| job | `6feeafd2`, s | new | ratio of medians | median gradient before, ms | now |
| --- | --- | --- | --: | --- | --- |
| `ising-91m` | 192.6, 115.2, 125.8 | 128.9, 126.8, 121.4 | **1.01** | 874, 563, 620 | 690, 659, 629 |
| `fermions-large` | 97.4, 100.7, 105.8 | 36.2, 36.0, 36.3 | **0.36** | 902, 893, 984 | 283, 268, 258 |
| `long-wait-large` | 92.5, 88.5, 95.9 | 17.2, 17.0, 18.6 | 0.19 | 884, 805, 900 | 120, 117, 126 |
| `disorder-large` | 43.8, 44.4, 47.4 | 26.5, 26.6, 28.9 | **0.60** | 389, 396, 422 | 215, 216, 229 |
| `disorder-small` | 15.0, 15.1, 15.2 | 11.7, 11.2, 11.0 | 0.74 | 143, 143, 142 | 105, 101, 99 |
| `ising-200k` | 1.78, 1.79, 1.78 | 1.67, 1.72, 1.74 | 0.97 | 11.2, 11.5, 11.2 | 11.4, 11.2, 11.2 |
| `three-qubits` | 0.40, 0.41, 0.40 | 0.47, 0.49, 0.51 | 1.23 | 3.1, 2.9, 3.0 | 3.7, 3.6, 3.6 |

**Only one of the four large jobs meets the aim, and the main job has not gained.** In its first pair of runs the hypervisor held the cores back for 240 core-seconds, and for under one in each other pair.
In the two calm pairs its gradients took 18% and 4% longer than the release's in sum, and its three builds took 59 and 56 s against 58 and 63.

The gains are all in gradients of circuits with many angles. Their builds gained a quarter on `long-wait`, and under a tenth on the others.

Two things are slower than the release:

- **The first gradient after a build** of `ising-91m` takes 1.5 to 1.6 s, against 0.55 to 0.76. It also replays the build's own point, to see whether later ones have strayed. That is about 2% of the day.
- **A job of ten terms** takes 0.6 ms more for each point. We guessed at one more reduction or sync, and were wrong: both programs send 75 messages a rank and make 3 syncs for a point.
  Under `strace` on two cores, the new one makes 1,218 system calls for 1,028, with 208 futex calls for 126 and 62 `statx` for 42. It was not traced further.

## Restarts

These are the jobs of `benchmarks/release_cost.py`: `ising-91m`, served at P = 512 on 32 machines of this host, with a rank killed before the fourth point. Its steps in each language were not run.
The first two columns ran in turn. The hypervisor held the cores back for 1,466, 267 and 47 core-seconds in those three laps, which also had the runs below, so only the last lap is fairly calm.

| | `6feeafd2` | `d2a24081` | `588f403e`, alone |
| --- | --- | --- | --- |
| build, s | 41.7, 28.7, 22.2 | 31.4, 20.2, 18.3 | 18.5, 17.4, 18.3 |
| third gradient, s | 1.83, 1.30, 1.08 | 1.54, 0.91, 0.90 | 0.99, 0.90, 0.96 |
| a restart and a gradient, s | 4.75, 2.70, 1.91 | 3.37, 1.89, 1.87 | 2.12, 2.03, 1.87 |
| the largest agent, MiB | 23.2, 22.8, 23.0 | 6.59, 6.30, 6.38 | 5.98, 5.99, 6.08 |
| the worst rank, MiB | 9.27, 9.26, 9.26 | 9.76, 9.77, 9.78 | 9.50, 9.53, 9.52 |

A restart takes as long as before. **The worst rank of such a job has grown by a quarter of a MiB,** which was not traced. The middle column had an outdated order of code.

## Waits, bytes and core-seconds

`benchmarks/counts.py`, with `d2a24081`. Each cell has one run of `6feeafd2` and then one of the new program, without errors or commits. They were in the first two laps above, so core-seconds are rough.

| `ising-91m` | P = 512 | the aim | 4,096 | the aim |
| --- | --- | --- | --- | --- |
| waits in the build | 366, 285 | 200 | 382, 277 | 200 |
| bytes a term that ranks send in the build | 200, 188 | | 359, 225 | |
| bytes a term on sockets, with relays and two evaluations | 149, 156 | | 450, 423 | |
| core-seconds | 597, 479 | 0.7 of the first | 1,486, 1,099 | 0.4 of the first |
| million page faults | 14.7, 6.5 | | 42.1, 23.2 | |

**All four aims are missed.** The aim for bytes, 123 and 145, counts each once as it leaves its machine, and a trace does not give that. At 512 the sockets carry 5% more than before.

## Against monoprop

`benchmarks/circuits.py --only gradient` with `d2a24081` and monoprop 0.9.2, both held to 16 cores. Each cell has three runs in seconds. The host's pace changed by up to twice between laps, for both alike, so the manual's ratios are medians over the pairs.

Earlier figures counted monoprop's paring as part of its build. Its quickest build leaves that out, so the manual now does too, which takes up to about a fifth off our lead.

| job | our build | monoprop's | of which paring | our gradient | monoprop's |
| --- | --- | --- | --- | --- | --- |
| `ising-91m` | 14.3 | 55.2 | 9.96 | 0.642 | 25 |
| `ising-10m` | 1.97, 2.2, 1.37 | 6.5, 6.92, 4.89 | 0.933, 0.974, 0.72 | 0.0708, 0.09, 0.0455 | 1.57, 1.78, 1.14 |
| `one-coset-large` | 0.53, 0.545, 0.416 | 4.76, 4.91, 4.12 | 0.0289, 0.0327, 0.0309 | 0.0196, 0.0206, 0.0136 | 0.378, 0.417, 0.45 |
| `scrambling-large` | 1.62, 1.66, 1.35 | 3.58, 3.76, 3.06 | 0.392, 0.397, 0.312 | 0.074, 0.0788, 0.0588 | 0.843, 1.09, 0.908 |
| `hubbard-10m` | 3.73, 4.33, 2.6 | 5.26, 7.71, 3.96 | 0.539, 0.525, 0.378 | 0.116, 0.138, 0.0755 | 0.914, 1.18, 0.695 |
| `long-wait-large` | 1.51, 1.76, 1.08 | 4.23, 7.12, 3.25 | 0.881, 0.882, 0.692 | 0.125, 0.131, 0.0995 | 0.696, 0.884, 0.551 |
| `chemistry-large` | 0.405, 0.417, 0.353 | 2.71, 2.7, 2.11 | 0.332, 0.335, 0.219 | 0.0156, 0.0169, 0.0102 | 0.077, 0.0706, 0.0606 |
| `hub-large` | 1.2, 1.23, 1.11 | 2.81, 2.88, 2.53 | 0.304, 0.295, 0.299 | 0.103, 0.106, 0.0995 | 0.463, 0.516, 0.439 |
| `lattice-large` | 2.45, 2.58, 2.19 | 5.34, 5.38, 4.56 | 0.475, 0.49, 0.424 | 0.287, 0.311, 0.213 | 1.07, 1.19, 0.98 |
| `fermions-large` | 2.03, 2.32, 1.39 | 12.6, 13.8, 9.89 | 1.52, 1.49, 1.12 | 0.269, 0.297, 0.175 | 1, 1.01, 0.669 |
| `wide-large` | 4.16, 5.28, 3.11 | 12.3, 12.9, 9.99 | 0.325, 0.319, 0.251 | 0.32, 0.622, 0.222 | 1.05, 1.06, 0.862 |
| `deep-large` | 2.07, 2.25, 1.54 | 4.92, 6.07, 3.47 | 0.0813, 0.0792, 0.059 | 0.223, 0.258, 0.16 | 0.665, 0.826, 0.595 |
| `by-weight-large` | 2.75, 1.69, 2.01 | 4.52, 3.08, 3.43 | 0.151, 0.108, 0.13 | 0.312, 0.203, 0.186 | 0.747, 0.545, 0.61 |
| `pulses-large` | 3.29, 2.47, 2.51 | 6.41, 5.1, 4.98 | 0.464, 0.356, 0.361 | 0.381, 0.252, 0.264 | 0.772, 0.895, 0.656 |
| `disorder-large` | 1.57, 1.09, 1.35 | 2.72, 1.91, 2.29 | 0.295, 0.225, 0.245 | 0.225, 0.135, 0.195 | 0.394, 0.274, 0.306 |

The aims were twice its speed for a build, and four times for a gradient. **Of 15 circuits, 5 miss the first and 7 the second.** One gradient of `wide-large` led by only 1.7.
Several ratios are lower than those from [a host with AVX-512](one-machine-against-peers.md), which also had another seed. We did not separate the two causes, or try other numbers of threads.

### A difference that was no bug

On `lattice-large` a slope differed from monoprop's by 6e-4 in every run, and we had 11,287,125 terms for its 11,287,117. `6feeafd2` gave our answer.
We take "larger than the cut-off" to mean by over 1e-9 of it, so that ties do not depend on rounding. Among 57 million pairs, some contribution fell within that margin.
With the cut-off divided by 1 + 1e-9, the terms are monoprop's and the slopes agree to 2e-14. So `circuits.py` exits with 1 on this circuit and seed.
