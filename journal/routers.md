# Machines talk, and ranks do not

## The problem

On separate machines 0.1.0 sent half a million small packets a machine in a job. An open round at P = 512 crossed five
hops between ranks, each with its own sockets, and carried each value over the network about twice. On the test network,
one-core virtual machines behind a software tunnel, a packet costs about 0.15 ms of CPU and a latency is 2.3 ms. Sockets were
also the next table that grew with P: 214 a rank on `xor-90m` at 512, and 279 at 4,096.

## The design

The constraint is that the order of arrival and of additions may depend only on the job and P, while the way that bytes
take must depend on the machines. So there are two levels. The library chooses a *logical* route from P alone, and stores
only that. Routers in the agent choose the physical way in each attempt, and store nothing.

| question | chosen | the other options |
| --- | --- | --- |
| who holds the sockets | a router thread for every 4 ranks, up to one a core | Ranks that take turns need the sockets and the queues in memory that all share, and one that is paused in its turn stops the machine. That was not built. Its nearest relative, a router for each rank on that rank's core, is measured below. |
| wide machines | more routers, each a member of the grid in its own right | One router with worker threads needs locks. This needs no code at all, but multiplies a machine's sockets by up to 16. |
| where an early frame waits | at the receiver's router, until the rank asks for it | In the rank, its memory would depend on timing, and the budget with it. |
| credit | for each rank with each router | For each pair of ranks it is a table of 16 x P a machine. For each pair of routers, a rank that runs ahead can take all of it and starve the one that others wait for. |
| an open round | one logical hop, the *spread* | The old grid of ranks over merged frames: measured below. |
| what routers gather in a spread | maxima only | Sums were the first plan. Unless the routers are a power of two, a rank's word reaches some of them twice, so sums would depend on the placement. |
| a sparse layer | replays by frames if no rank has over 32 lanes | As a spread it would cost idle ranks bytes and a message in every layer, and make all wait for a paused one. |
| up to 64 processes | the grid of ranks, as before | Spreads always pass through a router, and one machine with a core for each rank must not pay for that copy. |
| finding a link that drops frames | ask `TCP_INFO` of the routers' few sockets at each beat | The old way had the leader doubt a cycle of waits, and agents search `/proc/net/tcp`. With relays, the link at fault need not be on the cycle. |

## What each part gains

32 machines with 16 ranks each, P = 512, `benchmarks/rounds`. Milliseconds, as means of 30 rounds in one run each. Single
machines stall for 40 to 300 ms at random, so a difference under a quarter means little.

| variant | round of 1,000 values | its replay | round of 6 million | its replay | reduction |
| --- | --: | --: | --: | --: | --: |
| plain TCP in one hop, five runs | 7.5 to 12 | | 19 to 50 | | |
| **as chosen**, four runs | 12 to 17 | 9.5 to 10 | 55 to 61 | 43 to 57 | 8 to 12 |
| merged frames alone: 0.1.0's grid of ranks, radix 4 | 18 | 18 | 128 | 100 | |
| the same with radix 32 | 18 | 16 | 100 | 80 | |
| that, and frames never wait for each other | 20 | 16 | 93 | 85 | |
| two hops between routers | 9.5 | 10 | 74 | 68 | |
| reductions one level at a time, and freed buffers returned | 13 | 11 | 50 | 46 | 20 to 23 |

- **Merging by machine alone gains little on large rounds.** 0.1.0 takes about 115 ms for 6 million values of `uniform-90m`, solver
  included. The bytes that cross the network twice cost as much as the small packets did. The spread is what halves the time.
- **Flat reductions** take 2 latencies where the tree takes 10, and halve their time.
- **Waiting for other ranks' frames showed no gain here**, since the ranks of this benchmark hardly compute, and post before the router gets
  the core. It stays for rounds between which they do, and that case was not measured by itself.
- **Keeping freed buffers** is lost in the noise too. In a profile it removes page faults that took 4% of a core, or 3 ms a round.
- **Hops by the size of a round were not built** until [later](cost-of-a-round.md). Two hops win 3 ms on an empty round and lose 13 on a full one, and all routers would have to
  agree on the size beforehand. The grid depends only on the number of routers. On 256 machines, three hops took 51 and 145 ms for those
  two rounds, where two hops took 44 and 80.

Wrong guesses:

- **The fixed cost of a spread looked like ours**: 48 ms on one group of machines, beside 13 for plain TCP. The times of single
  rounds showed a median of 13 ms against 12, and stalls that hit reductions as often. A profile gave the routers and ranks 1.5 ms
  of it. Only fewer rounds help.
- **Congestion control.** The machines use BBR, which paces. Reno changed nothing: 65 and 69 ms against 116 and 81 for a replay and a
  round in one trial, 62 and 70 against 84 and 57 in another. Nor did the kernel's own least wait before a resend.
- **Copies** were expected to lead the profile. Page faults did, since glibc returned the routers' buffers after every round.

## Whole jobs

[The tables](#against-010-on-separate-machines) are at the end: evaluations are 2.0 times as fast on `uniform-90m`, 1.3 on `zipf-90m` and 8 on
`xor-90m`, whose 5,000 shifts now travel as 85 waves.

The target was 3 times for `uniform` and `zipf`, and 10 for `xor`. An evaluation of `uniform-90m` moves 1,800 million values, which
plain TCP does in 6 to 15 s on these machines, so three times, which is 11 s, leaves little or nothing for the solver. In a profile of
a replay on an ordinary machine, the tunnel took 21% of the core, the router 14% and the ranks 11%, and the core was idle for the rest. It
was waiting for the slowest machines, which lost up to 13% of their time to other tenants and were half as fast besides.

On 256 machines the gain is in `xor` alone, 6 times. A round there is about twice plain TCP's, and `zipf` is no faster than it was: its rounds cross three hops
between machines by frames. Neither was profiled at that size. A reduction, with 15 partners in each of two steps, took as long as an empty round, so fewer
partners in more steps may be better there.

## Combining

Sums must form at places that do not depend on the placement, so they form at ranks. Combining at the sender alone leaves the owner of a hot
key P records a layer: 20 million on `zipf-90m` at 4,096, where its share is 220,000. So these rounds keep a grid of ranks, whose first hop stays among 16
consecutive ranks and so, as a rule, within a machine. One run each of `zipf-90m`, P = 512:

| hops | build, s | evaluation, s | worst rank, MiB | its routing, MB |
| --- | --: | --: | --: | --: |
| 4, 4, 4, 4, 2 without routers (0.1.0) | 33 | 24 to 26 | 13.4 | 7.2 |
| 16, 32 | 20 | 17 to 18 | 16.2 | 9.1 |
| 16, 8, 4 (chosen) | 28 | 18 to 20 | 13.5 | 7.7 |

## Wide records to a hot key

0.1.0 let each pair of ranks send at least one record in a pass, so the owner of a hot key held P of them. Three bounds were weighed.

- A fraction of a record for each pass and pair is fixed in advance and needs no message. But records leave in order, so each
  would wait for half of its period. Even traffic of 16 KiB records at P = 4,096 would move an eighth of a record a pass, where it moves 128.
- Asking first costs every round two more latencies.
- Chosen: a lane within the quota goes at once, and a larger one is announced and then admitted by its owner. Even traffic pays nothing, and a
  sender with much for one owner no longer needs a pass for each quota.

With 20,000 records of 16 KiB, a tenth of them to one key, the worst rank held 14.6, 18.9 and 29.7 MiB at P = 64, 256 and 1,000.
It now holds 13.4, 5.4 and 4.2 MiB. The routers of that one machine hold the whole round twice, since it is one pass: 1.9 and 0.6 MiB a rank.
A router between two others holds what its row of the grid sends to its column. That is bounded by the senders' passes, and can be as many times
its usual load as a hop has ways.

## One machine

32 cores with nothing else on them, `--no-commit`. Each figure is 0.1.0's time over the new one, for the build and an evaluation, from the
best of two runs. Above 1 is faster.

Through routers, with a core for each rank:

| variant | `uniform-9m`, 32 in 2 machines | `xor-9m`, the same | `hot-keys-small`, the same | `uniform-9m`, 16, `--tcp` | `hot-keys-small`, 16, `--tcp` |
| --- | --- | --- | --- | --- | --- |
| ranks poll, routers sleep | 0.95, 0.69 | 0.92, 1.15 | 0.55, 0.25 | 0.72, 0.65 | 0.92, 1.25 |
| both sleep | 0.82, 0.41 | 0.70, 0.65 | 0.47, 0.17 | 0.66, 0.52 | 0.60, 0.62 |
| a router for every 2 ranks | 0.79, 0.63 | 0.95, 1.20 | 0.64, 0.27 | 0.70, 0.70 | 0.72, 0.75 |
| one for each rank | 1.01, 0.57 | 0.76, 1.03 | 0.29, 0.18 | 0.72, 0.57 | 0.43, 0.45 |
| the same, on its rank's core, and polling | 0.78, 0.61 | 0.67, 0.99 | 0.56, 0.31 | 0.75, 0.73 | 0.84, 0.82 |
| both poll (chosen) | 0.87, 0.71 | 0.73, 1.02 | 1.14, 0.51 | 0.82, 0.70 | 1.28, 1.72 |

A later run of the chosen variant, on a host that took a tenth of the cores' time away, gave 0.51 and 0.23 in the first column. Polling threads
suffer most from that.

So where the network is as fast as loopback, direct sockets win by up to twice or more: 0.1.0 is that side of the trade. A frame is copied four
more times, by threads that take their cores from the ranks. Keeping direct sockets for large frames would bring back the ranks' ports, their handshake and a socket
for each partner, and was not done.

With more ranks than cores, here 8 cores:

| ranks | `uniform-9m`: rings (chosen) | through routers | `hot-keys-small`: rings (chosen) | through routers |
| --: | --- | --- | --- | --- |
| 16 | 1.15, 1.15 | 0.88, 0.85 | 1.96, 2.65 | 1.15, 1.13 |
| 32 | 0.74, 0.73 | 0.80, 0.68 | 1.74, 2.74 | 1.23, 1.08 |
| 64 | 0.78, 0.82 | 0.94, 0.80 | 2.31, 3.08 | 1.11, 0.96 |

Those ranks slept at once. Yielding up to 8 times first took the evaluation of `hot-keys-small` to 7.1, 6.6 and 9.4 times 0.1.0's speed, and left
`uniform-9m` at 0.98, 0.67 and 0.66. Its frames are several times as large as a ring at 32 and 64 processes, where a socket held them whole. Rings twice
as large gave 1.02 and 0.80 on another host, and would cost each rank half a MiB more of its budget, so they stay as they are.

[The variants](../experiments/router-variants/README.md) are kept as a patch.

## Against 0.1.0, on separate machines

One-core virtual machines with 16 processes each, behind a software tunnel that costs about 0.15 ms of CPU a packet and has a
latency of 2.3 ms. Speeds differ by up to twice between machines, and single ones stall for up to 300 ms. The jobs ran in turn with
default commits, as `hashferry solve JOB -n P --hosts ...`, with two evaluations each. Every run gave the same value.

32 machines, P = 512. Seconds and MiB, with the range of three runs. 0.1.0 ran `xor-90m` once.

| job | build: 0.1.0, now | evaluation: 0.1.0, now | worst rank: 0.1.0, now | a machine's total a rank |
| --- | --- | --- | --- | --: |
| `uniform-90m` | 34 to 35, 19 to 21 | 31 to 39, 16 to 19 | 13.1, 12.1 | 12.4 |
| `zipf-90m` | 32 to 33, 24 to 28 | 23 to 26, 18 to 20 | 13.2, 13.3 | 12.1 |
| `xor-90m` | 66, 17 to 18 | 117 to 119, 13 to 17 | 8.3, 9.1 | 9.3 |

Of that total, the agent with its router is 1.1 to 1.3 MiB a rank, and the kernel's socket buffers are 0.13 to 0.19.

One round, in ms, from three runs of [`benchmarks/rounds`](../benchmarks/rounds/README.md), each beside one of plain TCP:

| values | plain TCP, one hop | open round | replay |
| --- | --- | --- | --- |
| 1,000 | 8.5, 8.0, 9.7 | 14, 12, 17 | 9.5, 10, 9.7 |
| 6 million | 19, 50, 45 | 59, 57, 55 | 50, 50, 43 |

A reduction of a few words takes 8 to 12 ms.

256 machines, P = 4,096, one run each. 0.1.0's figures are from another day and other machines of the same kind, so the times compare
only roughly.

| job | build: 0.1.0, now | evaluation: 0.1.0, now | worst rank: 0.1.0, now | a machine's total a rank |
| --- | --- | --- | --- | --: |
| `uniform-90m` | not run, 22 | not run, 24 | not run, 2.83 | 3.07 |
| `zipf-90m` | 24, 15 | 26, 26 to 28 | 3.79, 3.61 | 2.89 |
| `xor-90m` | 92, 22 | 137, 22 to 25 | 2.55, 2.32 | 2.53 |

On `xor-90m` that total is 1.25 MiB of private memory, 0.05 of rings, 0.04 of sockets and 1.19 of the agent, for which every machine is
counted with the largest agent of the job. An open round of 6 million values took 80 ms and its replay 88, beside 40 for plain TCP in two hops.
An empty one took 44 beside 22, and a reduction 54.

## Against 0.1.0, on one machine

32 AMD EPYC cores, `--no-commit`. Each figure is 0.1.0's time over today's, for the build and then an evaluation, from the best of
two or more runs. Above 1 is faster.

| processes | `uniform-9m` | `xor-9m` | `zipf-9m` | `hot-keys-small` |
| --- | --- | --- | --- | --- |
| 4 | 0.97, 1.00 | 1.00, 0.99 | 0.96, 1.00 | 0.92, 0.90 |
| 16 | 1.26, 1.25 | 0.94, 1.05 | 0.95, 0.99 | 0.42, 1.01 |
| 32 | 0.99, 0.85 | 0.83, 0.93 | 0.96, 1.02 | 0.99, 0.56 |
| 64 | 0.82, 0.93 | 2.16, 4.35 | 0.87, 1.08 | |
| 256 | 1.32, 1.95 | 2.57, 5.98 | 1.07, 1.16 | |
| 64 on 8 cores | 0.67, 0.66 | | | 4.96, 9.44 |
| 16 with `--tcp` | 0.85, 0.61 | 0.88, 0.81 | 0.86, 0.80 | 1.34, 1.76 |
| 32 with `--machines 2` | 0.51 to 0.87, 0.23 to 0.71 | 0.64 to 0.73, 0.83 to 1.02 | 0.76, 0.67 | 0.79, 0.54 |

`hot-keys-small` builds in 30 ms and evaluates in 12. Where the network is as fast as loopback and every rank has a core, routers are
slower than direct sockets were.
