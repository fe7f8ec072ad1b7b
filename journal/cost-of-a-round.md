# Where a round's time goes

## The problem

On 256 machines a round of an evaluation took 42 ms, where plain TCP moves more in 17, and nobody had seen why. `--trace` was built
to find out. All figures here are from one-core virtual machines behind a software tunnel, whose speeds differ by twice and more.

## The account, before any change

`ising-91m` at P = 4,096 on 256 machines, three evaluations of 5.3 to 6.6 s. Of their 358 rounds, 300 were spreads, with 39 MB in the mean.
Plain TCP moved 28 MB in 14 to 22 ms in the same minutes, and almost nothing in 11.

| part of a spread | ms |
| --- | --: |
| the median machine computes, for its 16 ranks | 3.9 |
| the slowest machine of that round computes | 25 |
| from the last rank's frame to the end: median, mean | 24, 40 |
| of that, a router's own sorting | 0.5 |
| **the round: fastest tenth, median, mean** | **19, 37, 57** |

The first and the third overlap, since machines end a round at different times.

- **A round lasts as long as its slowest machine's CPU needs.** A profile of an ordinary machine shows it idle for 73% of the time. The tunnel takes
  15%, the ranks 5% and the router 4%. That is 13 ms of CPU a round, of which over half is for packets. Two machines of the 256 came last in 28% of the rounds.
- **Stalls are nearly half of the time.** Rounds of over twice the median make up 47% of it, and last up to 290 ms. Resent segments are
  too few to be the cause: 31 on an ordinary machine in the whole job.
- **Messages cost more than bytes.** On 32 machines, plain TCP's empty round takes 7.4 ms with 31 messages, 3.5 ms with 10 in two hops, and 3.8 ms with 7 in
  three. So a message costs 0.22 ms, a hop as much as four messages, and a message as much as 27 KB. Routers always took the fewest hops.
- **Sparse layers cost more than full ones.** With 20 lanes a rank, a layer replayed by frames, which leave as each rank wakes: 33 ms on 32 machines, where the
  spread that built it took 11.
- **The build's reduction missed the fast way.** It has 2.7 KB, so it went up and down a binary tree: 28 ms after the last rank came on 32 machines, against 6.
- **One process a machine** crossed two hops between ranks, in 2.4 passes that each waited for the last. That is 4.9 exchanges a round, and 1.6 times the bytes.

Ruled out: the routers' copies (0.5 ms), congestion control (Reno changed nothing again), and the agents' heartbeats (0.5% of a core).
The short wait before a resend makes the kernel acknowledge sooner, which adds 30% to the packets of large rounds. It stays, since it saves far more
[where packets are lost](slow-network.md).

## What was changed, and what each part gains

Milliseconds from `benchmarks/rounds`, as means of 30 to 50 rounds, with 16 ranks a machine. A difference under a quarter means little.

| part | measure | 32 machines: before, after | 256 machines: before, after |
| --- | --- | --- | --- |
| a narrow grid for small spreads | an open round of 1,000 values | 12 to 16, 5.7 to 7.7 | 15 to 27, 14 to 28 |
| far lanes count eightfold | a replay with 20 to 24 lanes a rank | 38 to 41, 6 to 12 | 84, 17 to 27 |
| small reductions up to 4 KiB, with 8 partners a step | a reduction of 3.2 KB | 18 to 23, 6 to 12 | 32, 14 to 25 |
| the same | one of 32 bytes | 6 to 7, 6 to 7 | 17 to 22, 13 to 23 |
| slices | one of 320 KB | 104 to 127, 47 to 64 | 392, 133 to 175 |

With one process on each of 32 machines, an evaluation of `ising-91m` took 4.7 to 5.7 s. One hop in place of two left it at 4.7 to 5.4, and frames that
leave ahead of their pass brought it to 3.2 to 3.8. That is less than at P = 512. One hop pays on one machine: at P = 32 on 6 cores, an open round of 6
million values went from 44 to 20 ms, and its replay from 31 to 20.

A router that comes last in a spread has all that it needs at once, and used to wake its ranks before it wrote its last parcels. Writing those first gave
3.9 to 4.9 s against 4.7 to 5.7 in one pair of runs on 256 machines, and nothing on 32.

| question | chosen | the other options |
| --- | --- | --- |
| how routers agree on a grid | by the last spreads' sizes, which ride on the parcels | Asking first costs the latency that is to be saved. Storing a size in the layer helps replays only. |
| how narrow | 8 ways | With 4, an empty round on 256 machines took 16.0 ms against 16.5, and carries a fifth more bytes. |
| sparse layers | a spread, once some rank has five far lanes | Pacing the frames by the round trip, on paper: a link already carried only one packet in 7 ms. A sum of all lanes would say more than their maximum, but routers gather only maxima. |
| several passes | the sender runs ahead, within its credit | One larger pass needs as much more memory in every rank, and leaves the cache. |
| old journals | replayed over the old routes, by the commit's format | Dropping them would lose a solver's committed rounds. |

What it costs: an empty round at P = 32 on 32 machines has 31 messages where it had 10, and takes 9 ms for 6. Through the routers of one crowded machine, at P = 256
on 6 cores, a reduction of 320 KB takes 63 ms for 48, since slices make more frames. With rings it is 2.5 to 13 times as fast.

Frames of 64 KB that left early cost `huge-layers-large` about a tenth of an evaluation with `--tcp`, so only those under 24 KiB do. The narrow grid was first taken
up to twice its present size of spread, and the table's figures are from then. At those sizes it gained nothing on 32 machines, and lost on 256: 46 ms for 34.

No gain: `SCHED_BATCH` for the router, so that it does not preempt its ranks (3.9 to 4.1 s an evaluation against 3.8 to 4.0).

## The stalls

On 256 machines the median round fell from 37 ms to between 18 and 27, and an evaluation hardly moved. In turn and without commits, it took
3.9 to 4.5 s, 3.9 to 4.3 on the wide grid alone, and 4.2 to 5.5 with `752b25e`. A third to a half of it is a few rounds of 200 to
400 ms. They had passed for other tenants, but the trace shows them in the same rounds of every evaluation, and each time one message on one link is late.

1. BBR's pacing was the first guess, since they follow large rounds. Reno left them as they were.
2. Plain TCP moved the same series of sizes in 1.4 to 1.9 s, with no stall, so they looked like ours.
3. Nothing is lost: of 10,432 resent segments in one run, 10,419 were reported as duplicates. The stalled sockets all held a message of about 30 KB.
4. Plain TCP stalls too, at that size: 168 ms a round with messages of 30,400 bytes, and 18 with 30,600.

So this tunnel holds up some packets of about 30,400 bytes. Plain TCP's messages all have one size and seldom meet it, while a job's scatter around their mean. Padding would
avoid that, and would serve no other network, so it was not done. `time-plain-tcp HOSTS MACHINE PORT 30 15564800 15667200` shows it on 256 machines.

## What remains

- **Full rounds on 32 machines are as they were.** In eight groups of 32, `ising-91m` at P = 512 took 4.0 to 5.2 s an evaluation, and `752b25e` 4.0 to 4.8. The slowest machine
  computes for 15 ms of a round's 32, and plain TCP needs about 14 for the bytes, on the same core. Only fewer bytes or rounds can help.
- **Rounds that combine** still cross three hops between ranks, at about 18 ms a round.
- **Fast links.** With 8 processes on 8 cores, by `--tcp` or in two machines, evaluations of the 9-million-term jobs take 1.0 to 1.6 times as long as with the
  direct sockets of `0d72736`. Routers still copy every frame.
- **The agent** of `xor-90m` at 4,096 has 11 to 12.6 MB resident. Of that, 6.2 are pages of its program, 2.6 to 2.9 one thread's heap (by its size, the router's), and 0.5 rings that its ranks count too.
