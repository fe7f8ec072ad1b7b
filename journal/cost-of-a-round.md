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

Wrong guesses: the routers' copies (0.5 ms), congestion control (Reno changed nothing again), and the agents' heartbeats (0.5% of a core).
The short wait before a resend makes the kernel acknowledge sooner, which adds 30% to the packets of large rounds. It stays, since it saves far more
[where packets are lost](slow-network.md).
