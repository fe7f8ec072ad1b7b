# A router that holds no pass

[The router's design](../crates/router/DESIGN.md#spreads) says how it works now. This is why. Errors are off in all runs, and all answers had the bits of the old router's.

## The problem

The agent of `ising-91m` had 24 MiB at P = 512 on 32 machines, beside ranks of 8.8. Over half of it was one pass of all its ranks, and three passes with relays. A router dealt nothing out until every parcel had come, since a rank's frame was in order of source.
Open parts took another 58 KiB for each way out, and rings up to 2 MiB. Where ranks had a core each, the agent also mapped all their boxes.

Two things forced the holding.

1. **The order.** A result is now a series of *runs*, dealt out as they come. Gaps between sources count modulo P, so one that wraps around starts a run, and the rank merges the runs with a heap of 8 bytes each.
   An old result is a single run, so stored journals replay unchanged. A new journal stores the runs as they came, and gives the same lanes.
2. **The room.** A rank that still computes cannot take its frame. On one core, ranks post one after another, so half of a pass arrived early even among equal machines.
   So the senders must wait, and their frames must stay in their ranks, which hold them anyway.

## How senders wait

Only the last was built. The figures are for machines on which a message costs 0.22 ms and a byte 7 ns.

| option | what it costs | verdict |
| --- | --- | --- |
| Stop reading the socket | The pass moves into the kernel's buffers, and beats and frames queue behind it. | No: that only hides the memory. |
| A window of credit on each link | At P = 4,096 it would be about 16 KiB. A pass of 11 MB would then take 1,400 messages, or 300 ms, where its bytes take 80. | No. |
| Spreads in turns | An earlier prototype reached 8.5 MiB at P = 512 with three times the messages, and only 11.9 at 4,096. | No. |
| A barrier before each large pass | One more wait for each pass. Frames would be read in order, into 31 open parts, so small buffers would mean messages of 24 KiB, and 57 ms more a pass. | No. |
| **Each receiver says when it is ready** | One small message for each pair of machines, and only in large spreads. | Kept. |

With one hop, the earlier machine of a pair sends its word while it is idle anyway, and the later one's travels with its data. A small parcel's end stands for the word. On 12 machines, a router of `ising-10m` made 4,360 writes before, and 4,383 after.

With relays the word must cross both hops, or a relay holds what its slowest target cannot take. So a relay is ready only once its targets are, and may then stop reading without any risk.
I first planned separate asks. They would have cost 15 more messages a spread on 256 machines. A router that hears the word now knows from that alone that the spread is large, and answers in kind.

The hops between machines were turned round, so that the longest stride comes first. A target's share of a frame is then one stretch of 16 KiB, where it was 16 of 1 KiB.

## How the router reaches a frame

| option | verdict |
| --- | --- |
| **`pread` and `pwrite` on the boxes** | Kept. They need no permission, and a result of any size fits. Each router's ranks have their own file, since a write takes the file's lock. |
| `process_vm_readv` | It needs leave to trace, could write into a stranger if a process id were used again, and cannot grow the target's buffer. |
| The rank's `/proc/self/mem`, handed over | It copies a page at a time, and takes a descriptor for each rank. |
| Ranks stream through small rings on demand | 22 switches a rank each way in a pass, no overlap with computing, and a paused rank would block a link. |

A rank gives 64 marks with its frame, so the router never scans it. Without boxes the same code runs with the frame and the result in the router's heap.

**What boxes cost.** Shared pages are dearer to make and free than private ones. In `ising-10m` at P = 256, punching holes, faults and the two calls took 9.0 core-seconds, and replaced 3.7, of 80 in all.
[Idle pages](../crates/rounds/src/memory/idle.rs) have since halved the faults.

**`VmHWM` can overstate a rank that uses them.** The kernel counts shared pages apart, in a counter that each core reports to in batches and that is clamped at zero. So its errors only go up.
One job had 3.80 MiB on one core. On five it had 3.80 by exact readings, and 4.16 by `VmHWM`. With the old router both were 3.82.

## The result

A quiet host of 32 cores, without commits or fat link-time optimisation. `759e9079` ran in turn with itself and only the router's changes, three times each. The host got a fifth faster meanwhile, so times are ranges.

| job, P, machines | agent before, MiB | after | worst rank before | after | a machine before | after | build before, s | after | evaluation before | after |
| --- | --: | --: | --: | --: | --: | --: | --- | --- | --- | --- |
| `ising-91m`, 512, 32 | 19.6 | 6.3 | 8.68 | 8.60 | 124.7 | 117.6 | 17.9 to 20.8 | 17.3 to 20.3 | 0.90 to 1.15 | 0.87 to 1.13 |
| `ising-91m`, 512, 1 | 483 | 47.7 | 8.67 | 8.61 | 3,891 | 3,766 | 24.8 to 32.5 | 20.8 to 25.1 | 1.9 to 2.6 | 2.1 to 2.6 |
| `ising-10m`, 128, 128, with relays | 5.9 | 5.1 | 5.35 | 4.95 | 5.7 | 5.5 | 3.1 to 3.9 | 3.1 to 3.8 | 0.33 to 0.45 | 0.30 to 0.40 |
| `zipf`, 10 million terms, 512, 32 | 6.8 | 5.3 | 2.32 | 2.25 | 20.2 | 18.2 | 1.0 to 1.2 | 1.1 to 1.3 | 0.78 to 1.09 | 0.76 to 1.08 |
| `uniform`, 10 million terms, 128, 8 | 11.7 | 7.3 | 4.68 | 4.65 | 61.7 | 58.1 | 0.62 to 0.82 | 0.64 to 0.84 | 0.49 to 0.69 | 0.54 to 0.72 |

A machine is the private memory of its ranks and agent, and all pages of their shared files, mapped or not. Sockets are apart: 107 to 151 KB a rank before and 82 to 98 after, in the first row.
About 3.3 MiB of each agent is [not the router's](a-small-agent.md). [On separate machines](the-new-exchange-on-separate-machines.md) no cost in time showed.

The same comparison once the routers had their caches and smaller rings, and still without idle pages. These are the medians of three runs, and the worst rank is by exact readings.

| job, P, machines | routers a machine | agent before, MiB | after | worst rank before | after | build before, s | after | evaluation before | after |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-10m`, 512, 32 | 1 | 9.8 | 5.3 | 2.79 | 2.77 | 4.16 | **4.56** | 0.25 | 0.26 |
| `ising-10m`, 256, 1 | 32 | 139 | 27.7 | 3.49 | 3.41 | 5.51 | 3.88 | 0.40 | 0.38 |
| `ising-10m`, 32, 2, with a core each | 16 | 21.2 | 11.5 | 15.2 | 15.0 | 1.99 | 1.86 | 0.11 | 0.08 |
| `uniform`, 10 million terms, 128, 8 | 4 | 12.0 | 6.1 | 4.69 | 4.61 | 0.65 | 0.62 | 0.52 | 0.50 |
| the same, 256, 256, with relays | 1 | 6.1 | 5.9 | 3.24 | 3.04 | 1.27 | 1.55 | 1.11 | 1.11 |
| the same, 32, 1, under `--tcp` | 32 | 60.6 | 17.9 | 15.2 | 14.7 | 0.70 | 0.66 | 0.44 | **0.62** |

**Two got slower.** Small ranks that free their frames after every pass pay a tenth for shared pages. And where all cores copy frames over loopback, the two more copies of each cost 40%. The short build with relays took 1.2 to 1.6 s on both sides.
In the first two rows `VmHWM` gave the worst rank up to 3.35 and 4.35 MiB. With idle pages, the two figures agreed again in the two runs that I made.

At P = 4,096 on 256 machines, in a run that was stopped in the pruning, an agent's heap was 1.2 MiB over that of a job with no traffic, and its rings took 0.26. The least allowance was then cut from 896 to 704 KiB, and two buffers became one.

## What went wrong

- **One allowance for a whole machine.** Four routers shared it, so each relayed in writes of 20 KiB, and sent 25,300 messages where the old one sent 7,600. With 32 routers beside ranks of 100 MiB that would buy nothing.
  The allowance now follows the ranks' size. Beside small ranks, several routers still send more messages than before. That is the trade, and memory comes first.
- **A piece for each target, however small.** A middling spread took 128 reads of 380 bytes. Neighbouring pieces are now joined when they are read.
- **The heap's lock.** Frames that no longer go straight from box to socket need a buffer each, and the agent had just been given one heap. Under `--tcp`, 32 routers spent 6.5 of 21 core-seconds at its lock, and evaluations took 2.3 times as long.
  Each of several routers now [caches what it frees](../crates/control/src/allocator.rs), which leaves 0.4. A cache of 512 KiB saved no more than one of 160, and took 6 MiB more. glibc fixes the number of heaps before an agent knows its ranks.
- **A planted bug that nothing caught.** It took a word of the last spread for this one's. Such a word comes late only on a grid that is no power of two, and does harm only if the next spread is large and its sender late. The other three are caught.

## Messages

A relay that holds little writes little at a time. So parts are written with `MSG_MORE`, since nobody waits for them before their parcel's end. On 81 machines with an MTU of 60,000, a job sent 74,800 segments of data with the old router,
68,500 with the new, and 65,000 with that flag and a smaller allowance. Those are single runs.

An evaluation's exchanges carry 250 KB a machine in the mean, and pay mostly for their messages. I replayed the sizes from a trace of 32 machines through the choice of grid, at the prices above and 1 ms a hop:

| a message is taken to cost | 8 KiB | 16 | **24** | 32 | with foresight, and a third grid |
| --- | --: | --: | --: | --: | --: |
| the exchanges of two evaluations, s | 1.83 | 1.64 | **1.58** | 1.55 | 1.54 |

The build's did not change. So an exchange costs at least 7 ms there: 10 messages, two hops, and its bytes 1.6 times. **One round trip is out of reach** while a message takes a tenth of one. A rank is woken once for it, and nothing is held back.
Three packets in ten are bare acknowledgements, as [before](fewer-wakes-and-packets.md).

## Sums that ride on a post

Unless the machines are a power of two, a word reaches a router by several ways, which is why spreads carried only maxima. Each router now keeps two sums: over the distances whose digits so far are at most those of the greatest distance, and over those that are less.
That counts every machine once, and costs no message.

A second post may begin before the first is finished, but it leaves only once the first has landed. It could not end sooner in any case, and the links and the router then know only one.

## What is left

- **The replay still has its own calls.** Its spreads take the same way, but it gathers into lanes and copies those into the frame, and `opposed.rs` joins two layers first. Those copies and sorts are about 6% of an evaluation's samples at P = 256.
  Writing into the frame would need a second way for stages in which most ranks take no part, so it would add code and delete none.
- **Many routers beside small ranks.** Each has a floor of about 0.35 MiB with its ring, stack and cache. Serving all of a machine's ranks from a few routers would mend that, and would leave a fast network idle in large jobs.
- **Frames from rank to rank** still wait at their receiver's router, within their credit. So there are still several limits on bytes in flight: the allowance, the credit, and the late lanes that protect a rank.
- **The pruning's demand** was a table of P squared. Many ranks now [do without it](fewer-waits.md#no-table-of-demand).
