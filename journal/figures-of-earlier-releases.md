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


## One machine, before 0.3.0

These are from several commits between `6feeafd2` and 0.3.0. [Runs on a quiet host](a-quiet-host.md) replaced some, and the manual left out the rest for brevity.

### Memory

On a fixed problem, the fullest rank shrinks each time the number of processes, P, doubles. Each point is one run on [one machine](../docs/speed.md),
with default settings and a checked answer. These are MiB for `ising-91m`:

| P | 512 | 1,024 | 2,048 | 4,096 |
| --- | --: | --: | --: | --: |
| with ample memory | 8.66 | 5.16 | 3.70 | 2.96 |
| under one fixed budget, the least for 512 | 7.64 | 5.14 | 3.79 | 3.12 |
| under the least budget for each P | 7.62 | 4.91 | 3.74 | 2.95 |
| that budget, from `hashferry plan` | 9.77 | 6.66 | 5.36 | 4.86 |

```sh
benchmarks/memory.py -n 512 1024 2048 4096 --plot docs/memory.svg
benchmarks/memory.py -n 512 1024 2048 4096 --jobs ising-91m --programs least fixed
```

The figure is `peak_rss_bytes`, which leaves out the page cache. The last doublings gain least, because about 1 MiB is code that all processes share.
That becomes 2.5 MiB before Linux 6.7, or in a container that forbids `userfaultfd`.

Each machine also has an agent, and the plot's dark line is the largest process of all. These are MiB for the same job with 16 ranks a machine and default commits.
They are from one run each on 32 cores of an AMD EPYC, beside other heavy work. The last column is from a build that shed its code less often.

| P | 512 | 1,024 | 2,048 | 4,096 |
| --- | --: | --: | --: | --: |
| **the largest process** | **9.0** | **5.8** | **5.6** | **6.0** |
| the worst rank | 9.0 | 5.2 | 3.8 | 2.9 |
| the leading agent | 6.4 | 5.8 | 5.6 | 6.0 |
| the largest other agent | 6.5 | 5.7 | 5.3 | 5.4 |
| the launcher of `--machines` | 1.9 | 1.7 | 1.9 | 2.0 |
| a whole machine, with its sockets | 132 | 71 | 48 | 33 |

| other jobs | the largest agent | the worst rank |
| --- | --: | --: |
| `uniform-90m`, P = 1,024 | 4.8 | 6.6 |
| `zipf-90m`, P = 1,024 | 5.8 | 7.6 |
| `ising-10m`, 64 machines of one rank | 3.9 | 8.7 |
| `ising-10m`, P = 512, with an agent killed | 5.3 | 2.6 |
| `ising-10m`, P = 256, four routers a host, with a take-over | 5.7 | 3.9 |

```sh
benchmarks/largest_process.py --parts --keep && benchmarks/memory.py --programs --plot docs/memory.svg
benchmarks/largest_process.py --jobs ising-10m -n 512 --kill-after 1
```

**An agent stops falling at 4 to 6 MiB.** About 1.5 MiB of that is code and constants, or up to 10 where ranks have 2.5. A test build has twice as much, and one by another compiler somewhat more.
About 1 MiB is a round on its way, and 0.5 the list of what its ranks have stored. The leader takes up to 3 KB for each machine. Where each rank has a core, each has a router too: with 32 such ranks of 11 MiB, an agent has 12.

### Shelves and layers

This is the least memory in which eight processes give a gradient, with default settings. It is a cgroup's limit, found to 3%, and includes the launcher and the page cache.
Sizes are bytes a term.

| circuit | memory | disk | an evaluation reads |
| --- | --: | --: | --: |
| `ising-91m` | 22.5 | 55 | 37 |
| `lattice` | 32.1 | 47 | 47 |
| `hub` | 29.7 | 26 | 0 |
| `wide` | 25.0 | 65 | 37 |
| `chemistry` | 51.9 | 30 | 0 |
| `many-pairs` | 89.3 | 173 | 136 |
| `dense-keys` | 105 | 86 | 0 |

With 26 bytes a term on six processes, an evaluation of `ising-91m` reads 3 GB and takes 2.7 to 3.3 s, against 2.0 to 2.4 from memory. Those are three runs on a busy machine,
whose disk gave up to 1.7 GB/s. At 200 MB/s, one took 20 s. On ext4 or XFS, a process with 32 MiB or more and some room to spare reads past the page cache. Otherwise each gigabyte also costs about a second of CPU.

```sh
benchmarks/least_memory.py lattice chemistry --seed 70423
benchmarks/least_memory.py ising-91m -n 6 --at 26
```

`plan` gives the least budget, and the one at which no layer is read from the disk. `declare` counts all layers if they fit, and else only that part.

Layers that you drop from the start leave memory at once. The disk keeps them until they outweigh the rest, so a moving window can take twice its bytes there.

| P = 16, under a cgroup that counts the page cache | layers a rank, MiB | peak, MiB | an evaluation, s | from memory |
| --- | --: | --: | --- | --- |
| 9 million terms, 900 million entries | 169 | 34 | 3.3 to 3.6 | 2.1 to 3.1 |
| `uniform-90m` | 190 | 110 | 4.2 to 4.6 | 2.4 to 3.3 |

Those are three runs in turn of `benchmarks/layers_on_disk.py`, on 16 quiet cores and a disk that reads 2.2 GB/s.

With thousands of parameters and few terms, `plan` allows for the errors, and at 200,000 parameters asks for a quarter more than the peak.

### What an agent is allowed

An agent counts as 4 MiB, 256 KiB for each of up to 32 processes that have a core, 3 KiB for each machine of the job, and 8 MiB for what passes through it. A round stays in the processes' own memory until its receivers can take it. An agent holds about 1 MiB of it, or up to half as much as a large process, within what is set aside.
Under `ulimit -f`, `-v` or `-d`, an agent holds a whole pass of its processes. Each one's budget then pays for two copies of its own pass, and the agent gives that memory back when the process does.
Frames for a process that is late wait in its agent, in up to 8 MiB and 1/64 of the smallest host's memory. So on small hosts, senders wait sooner, and a frame may take one more round trip.

### Against monoprop

These had 16 cores of a virtual AMD EPYC with AVX-512, whose other cores were busy. Each is the median of three runs in turn. Times are seconds, and the brackets say how many times as much monoprop 0.9.2 takes.

| job | million terms | build | gradient | value alone | MiB in all |
| --- | --: | --: | --: | --: | --: |
| `ising-91m` | 91 | 13.5 (5.4) | 0.453 (41.2) | 3.79 (12.4) | 3,432 (11.5) |
| `ising-10m` | 10 | 1.60 (4.5) | 0.0543 (26.9) | 0.438 (11.2) | 446 (10.9) |
| `hubbard-10m` | 13 | 3.03 (2.0) | 0.101 (10.6) | 1.67 (2.4) | 672 (4.6) |
| `lattice-large` | 12 | 1.92 (3.1) | 0.166 (6.2) | 1.16 (4.3) | 631 (6.6) |
| `hub-large` | 12 | 1.10 (3.9) | 0.0873 (7.5) | 0.766 (3.5) | 339 (6.3) |
| `scrambling-large` | 15 | 1.54 (2.9) | 0.0713 (11.5) | 1.11 (3.1) | 386 (5.8) |
| `chemistry-large` | 3.2 | 0.267 (11.0) | 0.00755 (11.8) | 0.401 (6.0) | 119 (6.1) |
| `deep-large` | 0.066 | 1.91 (2.6) | 0.226 (2.8) | 0.537 (7.7) | 657 (4.8) |
| `wide-large` | 24 | 3.76 (4.2) | 0.260 (3.9) | 2.51 (6.7) | 846 (10.2) |
| `one-coset-large` | 4.2 | 0.672 (7.9) | 0.0187 (18.9) | 0.246 (20.9) | 242 (6.2) |

```sh
benchmarks/circuits.py target/release/hashferry 16 ising-10m hub-large --seed 70423 --only gradient value --repeats 3
```

`benchmarks/shapes.py` draws the `-large` circuits. All jobs have `"errors": false` and `"slope_floor": 0`, so that both do the same work. The answers agree to 1e-12.
In another set of runs, ratios differed by up to 60%.

These circuits have hundreds or thousands of parameters. They ran on 16 quiet cores of an EPYC without AVX-512, with thin link-time optimisation. Single runs' ratios differ from those of the medians by up to 40%.

| job | what it is | million terms | build | gradient | MiB in all |
| --- | --- | --: | --: | --: | --: |
| `long-wait-large` | long-range couplings around a stretch of weak fields | 7.7 | 1.40 (3.0) | 0.123 (5.4) | 288 (15.0) |
| `fermions-large` | random two-body terms, with long strings | 9.6 | 1.67 (6.4) | 0.187 (4.8) | 366 (14.3) |
| `by-weight-large` | an ansatz that is cut by weight alone | 1.5 | 2.11 (1.7) | 0.253 (2.2) | 945 (2.4) |
| `disorder-large` | a lattice with a parameter for each gate | 4.0 | 1.43 (1.5) | 0.179 (1.7) | 365 (5.2) |
| `pulses-large` | 12 qubits under 40,800 gates | 0.036 | 2.64 (1.8) | 0.251 (2.5) | 594 (2.3) |

```sh
benchmarks/circuits.py target/release/hashferry 16 long-wait-large disorder-large --seed 48271 --only gradient --repeats 3
```

Default errors add up to a fifth to such a gradient. [The journal](many-angles-on-16-cores.md) has every run, and where the time goes.

## Separate machines, before parity

This is `ising-91m` with `"errors": false`, at commit `b530d25`. Default errors add at most 3% to the build.

| processes | machines | runs | build | evaluation | worst process, MiB |
| --: | --: | --: | --: | --: | --: |
| 512 | 32 | 3 | 28 to 33 | 1.7 to 2.3 | 8.71 |
| 4,096 | 256 | 2 | 18 and 22 | 1.7 and 2.1 | 2.82 |

These jobs are `ising-91m` with `"max_weight": 16`, and a `min_coefficient` of 1.6e-5, 3.9e-6 or 3.8e-6. A cgroup held each machine to 2.5 GiB, with its file cache but without its sockets, which took about 1 MiB a process at most.
Each row is one run, at commit `a130c89`, or `a8613ce` on 500 machines. The last is of `a855296`, and lost 16 machines in its build.

| billion terms | processes | machines | build | evaluation | worst process, MiB | a machine's disk, GB | read for an evaluation, GB a machine |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 1.16 | 256 | 16 | 501 | 16 to 25 | 137 | 6.1 | 0.2 |
| 1.16 | 512 | 32 | 281 | 8 to 12 | 80 | 2.8 | 0 |
| 1.16 | 16,384 | 500 | 283 | 19 to 29 | 5.0 | 0.3 | 0 |
| 9.78 | 2,048 | 128 | 1,906 | 58 to 114 | 139 | 13 | 1.8 |
| 10.17 | 2,048 | 128, then 112 | 3,200 | 95 to 122 | 140 | 20 | 3.0 |

- No machine passed its limit, even after a rack was lost. The fullest held 2.39 GiB beside its file cache.
- The table leaves out the agents. The largest had 155 MiB in the last row, and 77 on 500 machines.
- The 16,384 processes had started after 2.5 s.
- The three runs of 1.16 billion terms agree to 15 digits. In every run the gradient agrees with central differences to 7 digits.
- For each term on a machine, the job of 9.78 billion took 3.2 times as long to build as the one on 32 machines, and 4.4 times as long to evaluate. Most machines were idle for half of the time, while others were slow by turns.

Machines were destroyed with their disks during an evaluation of those jobs, once each. The others read the second copies, and repeated that evaluation.

| billion terms | machines | destroyed | resumed within, s | that answer took, s |
| --: | --: | --: | --: | --: |
| 1.16 | 16 | 2 | 25 | 60 |
| 1.16 | 500 | 1 | 10 | 53 |
| 9.78 | 128 | 16 | 47 | 230 |

The job of 10.17 billion terms, which had no parity, lost 16 of its 128 machines late in its build. It resumed after 133 s, from a commit that was 13 minutes of work behind.
One more machine was later held to a quarter of its core, and was named after 86 s. Answers came no more slowly, since others were as slow, and it kept its ranks.
