# Scale of 0.1.0, in network namespaces

This was the manual's page on scale until [separate machines](separate-machines.md) replaced it. Its figures are of 0.1.0.

**No figure here is from separate machines.** All are single runs on one virtual machine with 32 AMD EPYC cores, 125 GiB
and one disk. So sizes, counts and answers carry over to a cluster, and times do not: they grow with P, because the cores
stay the same. In every section before [Headroom](#headroom), a machine is a network namespace of that host.

`benchmarks/scale.py STEP` takes the runs and checks their answers. `benchmarks/scale.py report` prints the tables from
their records, which are in git as `benchmarks/scale.jsonl`. [Growth](#growth) is for commit `bf9afe8`. The other steps are for `175d711`, where a rank
mapped 0.5 MiB more code, and are held against that commit's own `growth` runs. Those took 50 to 70% of the time, since
the host's speed varies, so compare times only within a table.

## The machines

| each has | |
| --- | --- |
| an agent | its own command with `--hosts`, as [on a cluster](../docs/cluster.md), and `--memory 230MiB` |
| a network | its own host name, address and TCP stack, behind a switch that adds 0.1 ms each way |
| a core | it is pinned to one, which it shares once there are over 32 machines |
| a folder | its own, on the one disk |

The switch is a program, which runs on the core of the machine that sends. It takes up to a third of the 32 cores in the
`growth` runs, and an idle round trip measures 0.3 to 0.6 ms. It has no limit on bandwidth. It passes or loses a TCP burst
of up to 64 KiB as one packet.

## Growth

`growth`: 16 processes a machine, with default commits. Every answer was right. The limits and the two measures of memory
are those of [the memory page](../docs/memory.md), whose runs have all ranks under one agent.

| job | P | machines | worst rank, MiB | ceiling | fall from P/2 | machine's total a rank, MiB | its fall | agent, MiB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-91m` | 512 | 32 | 16.7 | 25.1 | | 15.7 | | 7.5 |
| `ising-91m` | 1,024 | 64 | 9.32 | 14.1 | 1.79 | 8.54 | 1.83 | 7.45 |
| `ising-91m` | 2,048 | 128 | 5.71 | 8.53 | 1.63 | 5.01 | 1.71 | 7.62 |
| `ising-91m` | 4,096 | 256 | 3.91 | 5.76 | 1.46 | 3.38 | 1.48 | 9.49 |
| `zipf-90m` | 512 | 32 | 13.3 | 21.4 | | 11.2 | | 6.08 |
| `zipf-90m` | 1,024 | 64 | 8.26 | 12.2 | 1.61 | 6.08 | 1.84 | 6.08 |
| `zipf-90m` | 2,048 | 128 | 5.18 | 7.61 | 1.59 | 3.5 | 1.74 | 6.34 |
| `zipf-90m` | 4,096 | 256 | 3.97 | 5.31 | 1.3 | 2.27 | 1.54 | 7.77 |

| job | P | start, s | build, s | evaluation, s | messages | links | written, GB | sent, GB | most at risk, s | waited for commits, s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-91m` | 512 | 0.113 | 34.1 | 12.9 | 13,899 | 144 | 38.3 | 57.9 | 9.89 | 3.3 |
| `ising-91m` | 1,024 | 0.183 | 52.1 | 22.4 | 13,489 | 165 | 46.7 | 62.5 | 9.72 | 6 |
| `ising-91m` | 2,048 | 0.369 | 93.6 | 37.5 | 13,094 | 182 | 55 | 70.1 | 9.53 | 2.1 |
| `ising-91m` | 4,096 | 0.674 | 171 | 71.8 | 12,650 | 192 | 86.1 | 89.6 | 9.43 | 10.5 |
| `zipf-90m` | 512 | 0.0838 | 14.7 | 6.43 | 5,574 | 13 | 11 | 59.7 | 9.62 | 2.1 |
| `zipf-90m` | 1,024 | 0.147 | 18.3 | 11.3 | 6,409 | 15 | 11.1 | 69.1 | 9.85 | 1.6 |
| `zipf-90m` | 2,048 | 0.317 | 27 | 22.1 | 6,827 | 16 | 20 | 89.4 | 9.68 | 1.7 |
| `zipf-90m` | 4,096 | 0.674 | 43.4 | 47.6 | 7,670 | 18 | 28.9 | 107 | 10.2 | 6.8 |

| column | meaning |
| --- | --- |
| agent | the largest agent's peak |
| start | from the launch of the last agent until every rank has joined |
| build, evaluation | from there to the end of the build, and the last evaluation |
| messages, links | those of the worst rank |
| written, sent | by all machines, with second copies |
| most at risk | the running time that a crash would have lost at the worst moment, just before a commit was reported |
| waited for commits | how long the ranks stood still to [keep that bound](../docs/recovery.md#what-a-crash-can-lose), in all |

The aim for the work at risk is 10 s, so the reading of 10.2 s is a **miss**. Rounds are turned into time by `status`, whose
lag blurs each figure by a second or two. Here the machines share one disk, so commits can become dear enough for the
bound to be waived. That happened in one of the eight runs of `175d711`, with 12.8 s at risk. Another of them
read 10.3 s without a waiver.

## Faults at peak

`faults`: four in one run, at P = 4,096 on 256 machines, with `--timeout 15s`. Each time, the restart named the machine that
was struck. Both jobs ended with the bits of their runs without faults.

| job | fault | memory, of the peak | named as | named after, s | resumed after a further, s | rounds lost | work lost, s | redone in, s |
| --- | --- | --: | --- | --: | --: | --: | --: | --: |
| `ising-91m` | power node0000, 0.0468 MB dropped | 100% | rank 0 on node0000 is cut off | 15.6 | 7.35 | 1,078 | 2.9 | 14.6 |
| `ising-91m` | pause node0063 | 89% | rank 1008 on node0063 is cut off | 14.8 | 3.85 | 481 | 2.9 | 15.1 |
| `ising-91m` | cut node0127 | 89% | rank 2032 on node0127 is cut off | 14.9 | 2.87 | 497 | 2.9 | 12.7 |
| `ising-91m` | destroy node0191 | 87% | rank 3056 on node0191 is cut off | 14.8 | 2.93 | 175 | 1.4 | 8.62 |
| `zipf-90m` | power node0000, 0.435 MB dropped | 93% | rank 0 on node0000 is cut off | 15.4 | 2.09 | 21 | 5.9 | 11.4 |
| `zipf-90m` | pause node0063 | 99% | rank 1008 on node0063 is cut off | 15 | 1.59 | 11 | 2.7 | 4.71 |
| `zipf-90m` | cut node0127 | 94% | rank 2032 on node0127 is cut off | 14.8 | 1.78 | 19 | 3.5 | 6.5 |
| `zipf-90m` | destroy node0191 | 94% | rank 3056 on node0191 is cut off | 14.8 | 2.47 | 24 | 4 | 9.14 |

| column | meaning |
| --- | --- |
| dropped | how much shorter the machine's files were after the power cut. Little or nothing was unsynced in these two, so unsynced data is tested by [the simulation](../crates/protocol/DESIGN.md#testing) and [smaller runs](cluster-on-one-host.md#losing-power) |
| memory, of the peak | the largest rank that `status` had seen in that attempt, against the peak of the run without faults |
| work lost | the time that the lost rounds took in the run without faults |
| redone in | from resuming until `status` is past the round of the fault. It includes opening the links again |

| fault | what happens to the machine | once it has been named |
| --- | --- | --- |
| power | In a commit, late in the build or after it, it falls silent and is killed. Its folder is on an ext4 image, which is shut down with its log and cache unwritten. | The image is mounted again, and the same command is run. |
| pause | Its processes are suspended. | They continue. |
| cut | The switch drops its packets, both ways. | The switch passes them again. |
| destroy | It falls silent and is killed, and its folder is deleted. | It stays away, and the others take over. |

The power cut strikes machine 0, the leader. The other three follow the build, each once the job has regained the round
of the one before. No machine says goodbye, so every fault takes `--timeout` to name.

## Width

`width`: `ising-91m` with 4 or 5 processes a machine, and `--timeout 60s`. The aim is that all ranks join within 60 s of the
last agent's start. The result had the same bits as on 256 machines.

| P | machines | launching, s | start, s | build, s | evaluation, s | messages | links | written, GB | sent, GB | most at risk, s | waited for commits, s | worst rank, MiB |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 4,096 | 1,000 | 4.6 | 3.19 | 225 | 91.5 | 12,650 | 192 | 75.1 | 92.3 | 30.9 | 5.7 | 4.43 |

With 31 machines to a core and one disk, commits were so dear that the bound on loss was waived after 31 s, which the log
said. No machine was named as slow, and the job never restarted.

## Against MPI

`mpi --mpi PROGRAM -n 512 --layers 5`: the first 5 layers of `zipf-90m` on 32 machines, without commits. The programs gave
the same answer. At P = 1,024, neither of MPI's modes finished those layers within 170 s; those two runs have no
record. The whole job was not run.

| P | program | start and end, s | build a layer, ms | evaluation a layer, ms | worst rank, MiB | the whole host, GiB |
| --: | --- | --: | --: | --: | --: | --: |
| 512 | hashferry | 0.111 | 193 | 32.4 | 5.73 | 1.99 |
| 512 | MPI sparse combine | 16 | 3,737 | 711 | 29 | 9.4 |
| 512 | MPI dense combine | 16.4 | 9,730 | 12,810 | 28.7 | 9.23 |

The baseline runs under Open MPI, with shared memory within a machine and TCP between them. Its ranks poll and yield, 16 to
a core, and it sent 6 to 10 million packets through the switch where hashferry sent 0.2 million. Both cost it more here than on
real machines, so take the ratios from [the speed page](../docs/speed.md). With so few layers, a build includes opening every link,
and MPI's tables for each layer stay small.

## A slow network

`slow`: P = 512 on 32 machines. The rows without loss are runs of `growth`. Segments are resent there too, though the switch
loses none.

| job | round trip when idle, ms | loss | start, s | build, s | evaluation, s | segments resent |
| --- | --: | --: | --: | --: | --: | --: |
| `ising-91m` | 0.329 | 0% | 0.0837 | 19.1 | 7.43 | 89,802 |
| `ising-91m` | 2.13 | 0.1% | 0.121 | 43.1 | 20.4 | 234,028 |
| `zipf-90m` | 0.323 | 0% | 0.0652 | 11.7 | 4.27 | 66,135 |
| `zipf-90m` | 2.15 | 0.1% | 0.0967 | 26.6 | 11.9 | 203,107 |

A `pauli` replay pays one latency for each layer that crosses the network. Waves pay one for each hop of a wave. A lost
packet is sent again after 20 ms, which needs Linux 6.15; older kernels wait 200 ms. A link whose first packet is lost is
dialled again after 30 ms.

## Headroom

These are plain runs of `hashferry solve`, without namespaces; `--machines` gives each agent a loopback address. The jobs
are `xor-90m` with `"terms": 1000000000`, and `uniform-90m` with `"layers": 500`, one evaluation each. Each pair of runs gave
the same `u64` answers. The billion terms are for commit `175d711`, and the others for `bf9afe8`.

| job | P | options | terms a process | build, s | evaluation, s | worst rank, MiB |
| --- | --: | --- | --: | --: | --: | --: |
| a billion terms | 32 | `--no-commit` | 31 million | 40.5 | 12.4 | 1,481 |
| a billion terms | 200 | `--no-commit` | 5 million | 27.6 | 18.6 | 241 |
| 500 layers | 8,192 | `--machines 8` | 11,000 | 5.4 | 3.1 | 2.22 |
| 500 layers | 16,384 | `--machines 8` | 5,500 | 11.3 | 7.7 | 2.13 |

## On paper: 100,000 processes

This is reckoned for 90 million terms and 16 processes a machine, and not measured.

| cost | at 4,096 | at 100,000 |
| --- | --- | --- |
| a rank's terms | 22,000 | 900, or under 0.1 MiB |
| a rank's addresses and counters, at 8 bytes a rank | 0.03 MiB | 0.8 MiB |
| an open round, at radix 4 | 6 hops, 18 messages | 9 hops, 24 messages and 48 links |
| a shift | 1 partner | up to 6, and over 1,000 links in all |
| addresses that agents hand to ranks at a start | 67 MB | 40 GB, or 6.4 MB a machine |
| reports that the leader reads | 640 a second | 16,000 a second |

The fall of memory ends first. The addresses overtake a rank's share of the data near P = 30,000, and the peak stays near
3 MiB from there on. Since 100,000 is no power of two, the sockets for shifts then outweigh the data; 131,072 would be the
better count, with the same 9 hops. Next comes the leader, one thread that hears from every machine at each heartbeat.
Open rounds cost half as many hops again as at 4,096, in latency and in the digits that relays keep.
