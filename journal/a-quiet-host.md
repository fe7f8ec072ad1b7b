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
