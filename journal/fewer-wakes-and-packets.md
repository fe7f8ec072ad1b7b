# Fewer wake-ups and packets

## The problem

[Rails](boxes-and-rails.md) made large replays fast, and three things slower: the empty round, tiny exchanges on busy cores, and `zipf-9m` on machines of one core.
On [such machines](shelves-zones-and-rails-on-32-machines.md) a tiny round also costs 20 to 40 ms, over half of it in the kernel and the tunnel.

All figures are from network namespaces on cores of their own, without link-time optimisation. The host's other cores had a load of 100 to 250, so times within a fifth
of each other mean little. Counts are steadier. "Before" is `938a364`, or today's code with [the parts turned off](../experiments/wake-variants/README.md). Nothing here ran on separate machines.

## Sixteen ranks on one core

The rehearsal passes packets through `slow-switch` on each machine's own core, with 1.1 ms of delay, 0.1 ms of CPU a packet, and an MTU of 60,000.

**The roofline.** On 32 machines a small spread or sum takes two hops and 10 messages. Each rank needs one turn on the core, and the router one for its ranks and one for each hop. In a sum, a group's first rank needs three.
This is what the first of 32 machines did for one operation at P = 512, before and now. Two machines shared a core, and the first also leads the agents.

| operation | segments sent | turns of the router | turns of rank 0 | their CPU, µs | ms, one run |
| --- | --- | --- | --- | --- | --- |
| a sum of 8 bytes | 15.1, 14.9 | 27.8, 14.0 | 12.4, 3.6 | 732, 651 | 9.4, 9.4 |
| one of 16 KiB | 31.4, 16.7 | 73.5, 14.9 | 17.7, 4.4 | 1,765, 1,281 | 24.1, 15.1 |
| an empty round | 15.3, 16.1 | 19.5, 11.2 | 2.1, 1.4 | 593, 579 | 10.8, 13.4 |

On 16 machines with a core each, the three took 6.5, 9.6 and 6.0 ms before, and take 5.7, 7.5 and 5.1, as medians of three. The worst runs were 10.3, 14.9 and 9.2, and are 6.1, 9.1 and 5.5.
The system calls of a router and its 16 ranks fell from 78 to 55 in a sum, and from 61 to 46 in an empty round.
**So the smallest rounds gain little.** What remains on 16 machines is two delays, 2.2 ms, the packets, 0.8, and one turn of each process, 1.1. Only fewer rounds can cut that much further.

| change | what it gains by itself |
| --- | --- |
| A rank says how many frames it lacks, and is woken for the last. | Rank 0's turns in a sum on 8 machines: 7.6 to 2.7. |
| One `FUTEX_WAKE_BITSET` wakes up to 32 ranks. | The router's turns in an empty round: 10.4 to 8.3. With the other changes, its futex calls in sums fell to a quarter. |
| The router *dozes* while ranks queue, and the last to fall asleep wakes it. | Its turns in a round after work: 7.2 to 5.7. |
| Credit goes back with a frame once an eighth is owed. | `zipf-9m` at P = 512: 11,900 segments a machine to 10,500. |
| The least wait before a resend is 60 ms, until losses make 20 worth it. | Rounds of 30 ms: 1,070 bare acknowledgements a machine to 590, beside 1,570 segments of data. |
| A link that has just carried data sends no beat. | Not measured by itself. |
| Up to 8 slices of a reduction are traded between groups, and do not go up and down the tree. | Four crossings of the network become two: the second row above. |

The kernel delays an acknowledgement by less than its least wait before a resend. At 20 ms that was 16, which is shorter than a round, so acknowledgements left by themselves.
It still acknowledges every second segment, so messages that cross keep costing about half a packet more.

On 32 machines at P = 512, `zipf-9m` sent 13,000 segments a machine with `30f970d`, 14,500 before, and 10,600 now. Its evaluation took 4.2, 5.5 and 4.4 s, in one run each with default commits.
On 8 machines it took 2.3 to 2.6, 2.3 to 2.8 and 2.1 s in two runs. On 16 without commits it took 2.9, 3.3 and 3.1 s, as medians of three, with 14,900, 16,900 and 12,600 segments. Only `30f970d` had link-time optimisation.
One run there with commits sent 16,500 segments against 15,800 before, but the rules for commits had changed too. With 0.1% of the packets lost, an evaluation took 4.2 s before and 3.4 now, in one run.
With 256 ranks on one machine of 8 cores, it fell from 2.2 to 2.3 s to 1.9 to 2.0.

## A core for each rank

**The empty round** had been put down to having eight routers. A trace of system calls showed one rail a whole round behind the others. Lingering routers were only counted, so after one came late, three frames of the next round completed its count, and that went on.
Volleys are now numbered by their round. A mask of who has come, or a running count for each router, can fall out of step in the same way.

A switch between a rank and its router costs 2.5 µs, and switches led the profile. The router now polls in its rank's place, and yields when someone clears the rank's bell.

| empty round, 2 machines of 4 | µs, the range of four or five runs | Open MPI in the same turns |
| --- | --- | --- |
| before | 43 to 57 | 54 to 57 |
| the router polls for its rank | 45 to 52 | 53 to 60 |
| and volleys have numbers | 27 to 36 | 54 to 57 |

By the trace, its roofline is about 30 µs: a write takes 8 to 12, and the rest is two switches, a read, and the work of the rank and the router. On 4 machines it went from 67 to 58 µs, against Open MPI's 77.

**On busy cores** the kernel packs a machine's threads on one core, where a lingering router kept away the very ones that it waited for. There it now sleeps, and the last to come writes all rails.
Beside a busy loop on every core, 1,000 tiny exchanges took 0.72 to 0.89 s with `30f970d`, 0.83 to 0.91 before, 0.81 to 0.88 with no lingering, and 0.76 to 0.91 now.

**Whole jobs** are still slower than with the direct sockets of `0d72736`. Seconds for the build and an evaluation on 2 machines of 4, as medians of three with default commits:

| job | `0d72736` | before | now |
| --- | --- | --- | --- |
| `uniform-9m` | 0.72, 0.34 | 1.01, 0.40 | 0.91, 0.40 |
| `xor-9m` | 0.42, 0.23 | 0.66, 0.30 | 0.58, 0.26 |
| `zipf-9m` | 0.55, 0.21 | 0.80, 0.26 | 0.65, 0.26 |
| `hot-keys-large` | 1.74, 0.87 | 2.44, 1.00 | 2.37, 1.01 |

The wrong guess was that all of this is the transport's. On one machine, with no router at all, `xor-9m` built in 0.49 to 0.52 s against 0.35 to 0.40. In its profile, [lookups that are right](lookups-that-are-right.md) take half as long again as the old ones.
One loss was the stream's: it merged combined entries into a pass that had left the cache, which took 3.6 times as long as in `0d72736`. It now fetches the pass in order first, and merging fell from 2.7 to 1.7% of a job with hot keys.

`ising-91m` at P = 16, without commits, built in 12.7 s on one machine and 15.1 on four, and evaluated in 0.53 and 0.58, in one run. The routers had 23% of the cores, mostly in polling. Their checksums and copies were about 1%.

## A replay in one call

`World::replay` is given both closures, and gathers each pass into one of two slots just before it leaves. Loans are only counted, so an exchange there also waits for the loans of the next. `gather` is `Fn + Sync`, so the compiler
refuses one that shares an array or a cell with `scatter`. Otherwise the answer could depend on whether the passes take turns, which depends on the placement.

| 24 MiB a rank, ms | before | `begin` and `finish` | one call | Open MPI |
| --- | --- | --- | --- | --- |
| 2 machines | 34 to 37 | 30 to 31 | 27 to 30 | 32 to 39 |
| uneven | 35 to 38 | | 31 to 34 | 41 to 59 |
| 4 machines | 32 to 43 | 36 to 42 | 32 to 42 | 31 to 36 |
| uneven | 40 to 44 | | 30 to 56 | 32 to 40 |

That is 0.74 of Open MPI's time on two machines, and was 0.81 and 0.93 in an earlier set. On four it is 1.0 to 1.2. The outgoing buffer holds two passes, under 1 MiB, in place of 24.

At 1.5 MiB the routers now take 1.1 core-seconds a GB, since all waiting is theirs. By a profile's symbols, 0.7 of that is work.

## What gained nothing

- **Sending without a copy.** For frames of 48 KiB over loopback, `send` took 0.22 to 0.25 core-seconds a GB, `MSG_ZEROCOPY` 0.29 to 0.32, and `sendfile` 0.23. At 16 and 128 KiB both lost. Loopback copies for `MSG_ZEROCOPY` all the same, so a real card may differ.
- **Sharing a sum's writes.** On 4 machines each one's first rank makes three writes in a row. With a second rank making one of them, a sum took 44 to 64 µs against 41 to 51, and Open MPI 35 to 39. Why is not known.
- **A first window of 512 KiB,** through `SO_RCVLOWAT`. The guess was that window updates were the extra packets. `zipf-9m` sent as many with it on 32 machines, and 14% more on 8.
- **Time slices of 0.1 ms** for threads on busy cores: 0.76 to 0.79 s against 0.76 to 0.91 in one trial, and no difference in two others.
- **Cache lines of their own** for the words that lingering routers poll: 37 to 47 µs against 36 to 44.
- **Letting the rank poll for large frames.** The routers' CPU then reads 0.9 to 1.2 s a GB in place of 1.2 to 1.6, since the rank takes a share of the waiting. A replay of 24 MiB was slower so, and one of 1.5 MiB faster, both within the spread.

## The simulation

When frames got headers, its credit went from 96 bytes to 400 while frames stayed under 440. So a single frame hardly ever outgrew its credit, as most had before. Half of the seeds had also been given three machines or fewer, and writing to another rail's socket
was not modelled. It now draws a credit of 180 or 400, frames of up to 900 bytes and shared sockets, and its main test has twice the seeds.

Its ranks also sleep until the switch says to wake them. That found a bug in the first form of the new rule: a ring that was filled to the last byte, with nothing queued yet, never woke its rank.

## A bell that stayed armed

Another model found this by reading. A lingering router now arms its bell if its rank does not poll. If the rank then began to poll, the router went back to polling, and still took itself for armed.
A late waker, whose news had been read already, could clear the bell meanwhile, and the poll used up its ring. The router would then sleep with a clear bell, deaf to its rank until a packet or the next beat came.
The wrong guess was that no poll can follow the arming, which held only while a lingering router never slept. It now disarms before it polls.

A counter showed such a poll in real runs, but never the lost ring, and no test forces it: the simulation covers the switch, and not the thread's loop.

## The times after these changes

8 processes on 8 cores of an AMD EPYC, in network namespaces that a bridge joins, with Cubic. Open MPI uses shared memory within a machine and the same TCP between them,
with no checksums of its own. These are medians of three to five runs of [`benchmarks/rounds`](../benchmarks/rounds/README.md), built without link-time optimisation.
The host's other cores were busy, and single runs differ by up to a half.

| measure | 2 machines | Open MPI | 4 machines | Open MPI |
| --- | --: | --: | --: | --: |
| a sum of 8 bytes, µs | 23 | 21 | 48 | 38 |
| an empty open round, µs | 31 | 55 | 58 | 77 |
| `replay` of 1.5 MiB a rank, ms | 1.5 | 2.1 | 2.1 | 1.8 |
| the same, uneven | 1.8 | 3.1 | 2.1 | 2.0 |
| `replay` of 24 MiB a rank, ms | 29 | 39 | 34 | 34 |
| the same, uneven | 31 | 43 | 48 | 40 |
| `begin` and `finish` of 24 MiB, even | 31 | 39 | 38 | 34 |

The routers take 1.0 to 1.3 core-seconds for each GB that leaves. That includes their polling, for as long as their ranks wait.

On links of 2 Gbit/s, a replay of 16 MiB a rank takes 142 ms, and with 120 ms of local work between its halves 151 (one run).

At P = 1,024 on 16 machines of one core, a layer with four values between every two ranks replays in 25 ms, or in 38 if one rank is idle (one run).
