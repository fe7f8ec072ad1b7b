# Figures of earlier releases

These stood in the manual until newer runs replaced them. Several were not measured again, and so are the only ones of their kind.

## Separate machines

All figures here are from separate machines with default commits. They are not of today's code, but of the release `94b79f1`, or where it
says so of `752b25e`. [Speed on one machine](../docs/speed.md) and
[what a fault costs](../docs/recovery-figures.md) have pages of their own.

### The machines

They are virtual machines with one AMD EPYC core, 4 GiB and a disk each. Their network is a software tunnel, with a latency
of 2.3 ms and about 0.15 ms of CPU a packet, so a real cluster's is far faster. Their hosts are shared: the same job can take
1.5 times as long at another hour, and single machines stall for up to 300 ms.

Start this on every host. It checks each answer, and prints a line of JSON for each run:

```sh
benchmarks/hosts.py --hosts 'node[0-31]' --jobs ising-91m -n 512 --repeats 3 > runs.jsonl
benchmarks/hosts.py --report runs.jsonl
```

Times are seconds, as a median with its range. A build includes counting the job and its commit. An evaluation is a value
and its gradient. Each machine has 16 processes, unless a row says otherwise.

### Growing

`ising-91m`, three runs each. Other jobs ran on the same hosts. Memory is in MiB.

| P | machines | build | evaluation | worst rank | a machine's total a rank | written, GB |
| --: | --: | --: | --: | --: | --: | --: |
| 512 | 32 | 33 (32 to 35) | 4.3 (4.3 to 5.7) | 10.8 | 11.6 | 4 to 11 |
| 1,024 | 64 | 30 (29 to 30) | 4.1 (4.0 to 4.5) | 6.38 | 6.93 | 11 to 14 |
| 2,048 | 128 | 25 (25 to 26) | 4.7 (4.4 to 4.8) | 4.13 | 4.21 | 13 to 17 |
| 4,096 | 256 | 22 (21 to 24) | 4.7 (4.6 to 4.8) | 3.18 | 3.06 | 18 to 20 |

[Memory](../docs/memory.md) defines the two measures. What is written includes second copies, and most of it is the build's saved count.
With `--no-commit`, the build took 29 s at P = 512 and 19 s at 4,096. At P = 512 the 10 s bound was waived during the build, and the log said
that a crash could lose 36 to 72 s or more. At 4,096 it was not waived. With one process on each of 32 machines, two builds took 33 and 35 s, and
their evaluations 4.1 and 3.7.

Plain TCP would need about 3 s for an evaluation's 116 rounds and 3.4 GB on 32 machines, and 4 s on 256. A build at P = 512 makes 157 rounds and 80
reductions, and moves 17 GB. The median machine computes for 10 s of it and the slowest for 16.

Circuits that `benchmarks/shapes.py` draws at seed 4421, at P = 512 on 32 machines, three runs each:

| job | terms, millions | build | evaluation | worst rank, MiB |
| --- | --: | --: | --: | --: |
| `lattice-large` | 12.7 | 13.7 (13.5 to 13.8) | 1.65 (1.52 to 1.69) | 3.54 |
| `chemistry-large` | 3.1 | 5.1 (5.0 to 5.5) | 0.027 (0.022 to 0.029) | 1.84 |

### One round

In ms, from [`benchmarks/rounds`](../benchmarks/rounds/README.md), as means of 30 to 50 rounds. The ranges are over runs and groups of machines. These
runs had no commits and no full link-time optimisation, and took the narrow grid up to twice the size of spread that does today.

| machines | an empty round of plain TCP | an open round of 1,000 values | a replay with 20 lanes a rank | a reduction of 32 bytes | of 3.2 KB | of 320 KB |
| --: | --: | --: | --: | --: | --: | --: |
| 32 | 3.6 to 4.1 | 5.7 to 7.7 | 6 to 12 | 6 to 7 | 6 to 12 | 47 to 64 |
| 256 | 10 to 12 | 14 to 28 | 17 to 27 | 13 to 23 | 14 to 25 | 133 to 175 |

A replay of 6 million values takes 41 to 53 ms on 32 machines, where plain TCP takes 36 to 39. This network holds up packets of about 30,400 bytes for
200 to 400 ms, which is a third to a half of an evaluation on 256 machines.

### The C++ example

The figures from here on are of commit `752b25e`, whose build was slower and larger, and saved nothing the first time.

The [C++ example](../docs/propagator.md), linked statically, gave the same values. One run each:

| P | build | evaluation | worst rank, MiB |
| --: | --: | --: | --: |
| 512 | 42 | 3.9 | 13.4 |
| 1,024 | 33 | 4.0 | 7.52 |
| 2,048 | 32 | 4.2 | 4.75 |
| 4,096 | 46 | 8.5 | 3.52 |

### A thousand machines

`ising-91m` at P = 4,096, with 4 or 5 processes a machine. Three of the machines had 8 cores. Both runs gave the bits of 256
machines, and neither waived the bound on lost work.

| run | all ranks started after | build | evaluations | worst rank, MiB | restarts |
| --- | --: | --: | --: | --: | --: |
| undisturbed | 1.6 | 82 | 12 and 13 | 3.39 | 0 |
| one machine destroyed in the second evaluation | 0.9 | 85 | 12 to 15, of four | | 1 |

The log named that machine, and the job had resumed without it 3.7 s after first saying so.

### A billion terms

`ising-91m` with `"max_weight": 16` and `"min_coefficient": 1.6e-5` has 1,160,136,918 terms and 5,328,297,428 pairs. On 256
machines, one run each:

| P | build | evaluations | worst rank, MiB | its bytes a term | written, GB |
| --: | --: | --: | --: | --: | --: |
| 2,048 | 142 | 21 to 28, of four | 40.5 | 75 | 320 |
| 4,096 | 137 | 28 and 30 | 21.5 | 80 | 204 |

Both gave the same values, to the bit. At `[0.7, 1.4]`, the slope along `[1, 2]` is -1.10450940 by the gradient, and
-1.10450939 by central differences with a step of 1e-5.

Plain TCP would need about 16 s for an evaluation's 36 GB. These evaluations are long enough to be cut twice each. That is
most of what was written, and at P = 4,096 the ranks waited 15 s for it in all.

### Synthetic jobs

P = 512 on 32 machines, three runs each.

| job | terms, millions | build | evaluation | worst rank, MiB |
| --- | --: | --: | --: | --: |
| `uniform-90m` | 90 | 19 to 21 | 16 to 19 | 12.1 |
| `zipf-90m` | 90 | 24 to 28 | 18 to 20 | 13.3 |
| `xor-90m` | 90 | 17 to 18 | 13 to 17 | 9.1 |

P = 4,096 on 256 machines, one run each:

| job | build | evaluation | worst rank, MiB | a machine's total a rank, MiB |
| --- | --: | --: | --: | --: |
| `uniform-90m` | 22 | 24 | 2.83 | 3.07 |
| `zipf-90m` | 15 | 27 | 3.61 | 2.89 |
| `xor-90m` | 22 | 24 | 2.32 | 2.53 |

The agent and its router are 1.1 to 1.3 MiB of each rank's total, and the kernel's socket buffers under 0.2.

## What a fault costs

`benchmarks/gaps.py` feeds `--points`, strikes a rank or a machine, and gives the longest gap between two answers, less
one evaluation. No answer was lost, repeated or changed in any run.

But for those of slow hosts, the figures are of the release `752b25e`, and were not measured again on today's code.

### Separate machines

`ising-91m` with default options and 16 processes a machine, on [one-core machines](#the-machines). An evaluation
took 6 to 7 s. The one that is under way is done again, which is most of a gap.

```sh
benchmarks/gaps.py --job ising-91m -n 512 --watch 285 -- --hosts 'node[0-31]'
```

| machines | fault | times | until the job has resumed, s | gap, s: median | longest |
| --: | --- | --: | --: | --: | --: |
| 32 | a rank is killed | 6 | 0.3 to 0.5 | 5.3 | 7.2 |
| 32 | a machine is frozen | 5 | 7 to 9 | 12.8 | 15.2 |
| 32 | the leader is frozen | 2 | 12 | | |
| 256 | a rank is killed | 1 | 0.6 | 6.2 | |
| 256 | a machine is frozen | 1 | 5.8 | 11.3 | |
| 256 | the leader is frozen | 1 | 5.6 | 12.5 | |

Each restart on 256 machines named the one that was struck. Gaps grow with the evaluation: where that took 13 to 16 s, a
killed rank cost up to 12.2 s, and a machine that was cut off 19.7 s.

While the host that reads the points is away, no answer can come. Frozen for 36 s, it cost 46 s.

### One machine

`benchmarks/gaps.py -n 8 -- --timeout 10s` runs `ising-10m` with `--machines 4`, here on 8 shared cores and three times
for each fault. Of 395 answers, the median took 0.93 s and the slowest 1% took 8.6 s. Gaps are in seconds.

| fault | another machine: median | longest | the leader: median | longest |
| --- | --: | --: | --: | --: |
| a rank is killed | 0.6 | 1.9 | | |
| destroyed | 5.6 | 5.7 | 4.9 | 5.2 |
| frozen | 4.7 | 5.3 | 5.3 | 9.9 |
| cut off | 4.6 | 4.6 | 4.8 | 4.9 |

`benchmarks/recovery.py` measures how soon a culprit is named, the work that a crash loses, the time to resume, and the
cost of `--commit-every`.

### No needless restart

Eleven jobs ran for 8 minutes each on one-core machines, four to a job but for the last row. None restarted.

| load | jobs |
| --- | --: |
| 64 and 256 ranks to a core | 2 |
| bursts of 32 busy processes to a core; bursts of 200, beside a writer that fills the page cache | 2 |
| one disk held to 10 MiB/s and 30 operations a second, at the default pace and under `--commit-every 10` | 2 |
| 5% of one machine's packets lost, and the rest 20 to 70 ms late | 1 |
| `--machines 32` on one core | 4 |

