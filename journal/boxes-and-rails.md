# Leaving the bytes where they are

## The problem

A solver ported from MPI matched it on one machine. Between machines, its large replays took 1.7 to 3.2 times as long as Open MPI's over the same TCP.
[Routers](routers.md) had been made for slow networks. A byte was copied seven times, and one thread did five of those copies for four ranks, which spun meanwhile.

A prototype with no headers, checksums or packed lists showed that two changes were needed together. For 1.5 MiB a rank on two machines of three, it took 1.8 ms
with the copies removed, and 1.0 with a router for each rank too. The library took 2.9, and Open MPI 0.9. At 24 MiB the prototype took 16 ms against MPI's 29.

## The design

| question | chosen | the other options |
| --- | --- | --- |
| what lies in shared memory | the six buffers that rounds already had, each in a *box*: 1 TiB of a sparse file | An outbox and an inbox of two passes each were the first plan. But `begin` promises that its closure has seen every value when it returns, so a whole layer must lie somewhere, and a post or a shift has no bound at all. Fixed boxes would have brought one copy back. |
| how the two ends agree on a way | they do not. A rank offers a place, and its router uses that or the ring | If the way followed from the size, ranks that are out of step would wait on different ways, and hang where they now get an error. It also lets a machine under `ulimit -v` work with one that has boxes. |
| frames of unknown size | the rank and its router take room from one shared counter, the router only within what the budget has paid for | Sending the length to the rank first costs two more turns on the core, and the bytes must wait somewhere meanwhile. |
| an early frame from the same machine | copied, as before | Keeping the loan saves that copy, but the sender could then no longer run ahead of a slow receiver. |
| lanes within a machine | the rings between pairs of ranks, where those exist | Through a router they take one copy for two, but need a third thread to get a turn. Not measured. |
| who writes to a rail's socket | whichever router has the frames. One that finds the socket in use leaves its frames to the writer | Only the rail's own router, or a socket for every pair of routers: measured below. |
| where there are boxes | where every rank has a core | With 32 ranks on a core they took a build of `uniform-9m` from 2.74 to 2.65 s and an evaluation from 1.62 to 1.50, in one run. But the agent's resident size counts every page of them, and small lanes are packed into parcels all the same. |

Two hazards came with routers that read a rank's memory. A rank that gives up a replay might free or overwrite its box, and the router would then seal and send
the wrong bytes. So no page is freed while anything is lent, and a post is refused then. And a forked child shares the boxes, so only the process that opened them frees pages.

## What each part gains

8 processes on 2 machines that are network namespaces, with 8 cores, in microseconds. Each row turns off one part. Cells have the median and the worst of three runs in turn.
The host's load was about 200 on its other 24 cores, and the same work took up to twice as long on some of these cores as on others. A difference under a fifth means little.

| variant | sum of 8 bytes | empty round | replay of 1.5 MiB | of 24 MiB |
| --- | --: | --: | --: | --: |
| **as chosen** | 24, 25 | 53, 63 | 1,290, 1,360 | 26,200, 28,200 |
| no boxes | 39, 53 | 67, 92 | 1,650, 1,820 | 31,600, 35,600 |
| one router for four ranks | 49, 57 | 49, 49 | 2,150, 2,620 | 48,200, 50,400 |
| the kernel places the routers | 62, 63 | 216, 249 | 1,910, 1,950 | 35,300, 35,900 |
| only a rail's own router writes | 30, 34 | 67, 93 | 1,300, 1,600 | 32,600, 34,000 |
| a socket for every pair of routers | 40, 41 | 80, 115 | 1,430, 2,130 | 23,300, 24,300 |
| no lingering, and sums by way of rank 0 | 82, 89 | 116, 119 | 1,460, 1,770 | 29,500, 30,300 |
| BBR | 38, 46 | 104, 122 | 1,770, 1,860 | 36,000, 43,300 |

[The variants](../experiments/rail-variants/README.md) are kept as a patch. The full mesh may be the faster for the largest frames, but its sockets grow with the square of a machine's ranks, and it merges no small frames.

## Wrong guesses

- **The plan as it stood was slower than before.** Boxes and a rail for each rank gave 5,980 µs at 1.5 MiB and 259 for a sum, against 3,720 and 37. A rank and its router took each other's
  turns for another program's, and both stopped polling. And to the kernel two ranks on one core are as balanced as a rank and a router. A router now follows its rank's core, and shows how long it has worked there.
- **Rails were expected to merge small frames by themselves.** A write costs 9 µs here whatever its size, and with a router for each rank every frame left alone. Hence the lingering.
  Waiting 5 µs for each write saved was too short: a replay of 48 KiB took 149 µs, and 113 with 20 µs.
- **Congestion control** had changed nothing on the slow network. Here BBR costs over a third, and Open MPI a tenth or less.
- **Copies were not what remained.** With them gone, gathering, scattering and unpacking led the profile. A run that goes to one rank is now gathered straight into its lane, and consecutive slots
  are copied whole. The benchmark has only such runs, as has its twin, so scattered traffic gains nothing from that. It was not timed by itself.
- **No gain beyond the noise:** yielding to the router after each pass, yielding to the rank as soon as it has news, polling ten times as long, and lingering for large frames too.
- **On cores that other programs overload,** a job of tiny exchanges took 1.8 to 2.5 s, against 0.6 to 1.4 before. The suspect was routers that each find out by themselves that their core is crowded, so a router now polls
  only while its rank does. That did not cure it: the job still takes 1.2 times as long as before at a load of 170, and about twice as long at worse moments. Keeping the router away for longer after a break changed nothing, and was dropped.

## Against Open MPI

Multiples of Open MPI's time, before and now, from the medians of three runs in turn, all with Cubic. [A later entry](fewer-wakes-and-packets.md#the-times-after-these-changes) has newer times.

| measure | 2 machines | 4 machines | target |
| --- | --- | --- | --: |
| replay of 1.5 MiB, even | 2.9, 1.19 | 2.1, 1.33 | 1.15 |
| uneven | 1.5, 1.02 | 1.4, 0.99 | 1.15 |
| replay of 24 MiB, even | 1.8, 1.06 | 1.5, 1.14 | 0.75 |
| uneven | 1.3, 0.99 | 1.4, 1.26 | 0.75 |
| sum of 8 bytes | 2.2, 1.08 | 1.6, 1.16 | 1.1 |
| empty round | 0.59, 0.90 | 0.82, 0.95 | no slower |
| routers' core-seconds a GB, at 1.5 and 24 MiB | 0.63 and 0.54, 0.81 and 0.97 | 0.64 and 0.68, 0.79 and 0.94 | 0.7 |

**The roofline.** Between namespaces the network is CPU time: in a trace, 0.3 s a GB to send and 0.2 to receive, which MPI pays too. The checksum adds about 0.08.
For 24 MiB on two machines that is 7 ms of 25. The rank's own loops take about 11, and the rest is waiting for the slowest core. Polling in that wait is what takes the routers from 0.6 s a GB to 0.9.

The prototype's 0.55 at 24 MiB came from gathering each pass just before it left, so that no frame ever reached main memory. `begin` cannot do that, since `finish` may add to the very
array that `begin` reads. It would take a call that is given both closures, for solvers whose two arrays differ. That was [built later](fewer-wakes-and-packets.md#a-replay-in-one-call).

**The empty round is slower than it was.** It now waits for a turn of eight routers, each with a write of its own, where two did it all. That guess was [wrong](fewer-wakes-and-packets.md#a-core-for-each-rank).

## Whole jobs

Seconds for the build and the faster evaluation, 8 processes on 2 machines, no commits. `0d72736` has direct sockets between ranks, and no checksums.
Open MPI and the earlier transport ran once, and the other two columns have the range of three runs.

| job | Open MPI | `0d72736` | before | now |
| --- | --- | --- | --- | --- |
| `uniform-9m` | 1.87, 0.96 | 0.60 to 0.63, 0.27 to 0.29 | 1.20, 0.59 | 0.75 to 0.93, 0.32 to 0.35 |
| `zipf-9m`, one run | 1.87, 0.87 | 0.54, 0.19 | 0.65, 0.34 | 0.56, 0.21 |
| `xor-9m` | 0.68, 0.30 | 0.37 to 0.43, 0.19 to 0.21 | 0.60, 0.31 | 0.50 to 0.64, 0.24 to 0.32 |
| `hot-keys-large` | 3.49, 0.94 | 1.22 to 1.80, 0.49 to 0.58 | 2.21, 1.03 | 1.65 to 1.86, 0.69 to 0.78 |

Direct sockets still win by 10 to 40%. Every exchange here takes two switches of thread on each core, at about 1.5 µs each.

`ising-91m` without errors, at P = 16, built in 11.4 to 12.7 s on one machine and 14.9 to 17.8 on four, and evaluated in 0.45 to 0.51 and 0.53 to 0.67. The medians' ratios are 1.31 and 1.20, against
targets of 1.1 and 1.2. One run of the earlier code gave 1.31 and 2.0, but its propagator also sent more. In a profile of a smaller build, TCP alone was 12% of the ranks' own time, and the routers in all 24%.

## Many ranks on one core

Machines of one core with 16 ranks each, as namespaces. Cells have the range of three or four runs in turn, before and then now.

| job | build, s | evaluation, s | agent, MiB |
| --- | --- | --- | --- |
| `uniform-9m`, P = 128 | 1.44 to 1.64; 1.44 to 1.68 | 0.91 to 1.09; 0.95 to 1.08 | 21.0 to 21.2; 20.7 to 21.1 |
| `zipf-9m`, P = 128 | 2.51 to 2.76; 2.70 to 2.94 | 0.94 to 1.11; 1.09 to 1.24 | 20.9 to 22.3; 20.8 to 21.5 |
| `zipf-9m`, P = 64 | 3.45 to 3.61; 3.48 to 3.63 | 1.39 to 1.57; 1.32 to 1.55 | 21.2 to 21.9; 21.5 to 22.1 |

The worst rank was up to 0.1 MiB larger, in a binary that had gained other code too. Profiles of the second row showed the same CPU time in all, with a tenth of the routers' in the allocator.
Reusing their queues changed the third row by less than its spread.

## Local work during a replay

Two passes in flight hide 1 MiB of a layer. An inbox for the whole layer would double a replay's memory. But the outbox empties as the frames leave, so early frames can wait there.
That costs them two more copies, so a rank does it only if it worked between the halves last time.

On links of 2 Gbit/s, 16 MiB a rank take 140 to 145 ms, and the local work 136 to 150. Together they took 282 ms before, 292 with two passes alone, and take 177 now, in one run each. What remains
is gathering, scattering and the kernel's share, which need the same core. At 10 Gbit/s those are most of the replay, and the figures were 94, 80 and 75.

## A dense layer with an idle rank

An idle rank must store nothing for a layer, and hold nobody up, so such a layer cannot be a spread. As a frame for each pair it took 18 times as long at P = 1,024.

- Letting the idle rank attend within the allowance that is linear in P fails after a few thousand layers, and a paused idle rank would stop all.
- A spread with a list of absent ranks needs that list in every layer, and routers that start a spread though none of their ranks has posted.
- Chosen: *sheaves*, which are only a cheaper way to write the same frames. No layer, vote or journal changes, and either end can use them alone.

With four values a lane on 8 machines of one core, the idle rank's cost fell from 4.1 to 5.0 times to 1.6 to 1.8 at P = 256, and from 6.4 to 7.0 times to 1.6 to 1.7 at P = 512, in two runs each.
