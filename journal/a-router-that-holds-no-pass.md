# A router that holds no pass

Nothing here is built. These are the options that a reading of the router left, with what each would cost on paper.

## The problem

The agent of `ising-91m` has 24 MiB at P = 512 on 32 machines, beside ranks of 8.8. Over half of it is one pass of all its ranks. `Spread::deliver` deals nothing out until every parcel has come, since a rank's frame is in order of source.
Open parts take another 58 KiB for each way out.

## Two things force the holding

1. **The order.** A router could hand bundles on as they come, if a rank's frame were a series of *runs*, each from one router's consecutive ranks. The rank would sort an index of a few hundred runs, and copy nothing.
   A solver's journal stores the sorted frame, so it would have to be merged there. The propagator no longer has a journal.
2. **The room.** A rank that still computes cannot take its frame. On one core, ranks post one after another, so half of a pass arrives early even among equal machines, and all of it on the slowest.
   So the senders must wait, and their frames must stay in their ranks, which hold them anyway.

## The options

| how senders wait | what it costs | verdict |
| --- | --- | --- |
| Stop reading the socket | The pass moves into the kernel's buffers, and beats and frames queue behind it. | No: that only hides the memory. |
| A window of credit on each link | At P = 4,096 it would be about 16 KiB. A pass of 11 MB would then take 1,400 messages, or 300 ms on our machines, where its bytes take 80. | No. |
| A barrier before each large pass | One more wait for each of some 160 passes. Early machines no longer send while late ones compute. It needs no boxes if each rank streams its frame from its own place onward. | The simplest, and a fair baseline. |
| Each receiver says when all of its ranks have posted, and the router then reads that link's share from their frames | Up to two small messages a link, or about 2 s of a build of 30. Half of that goes if the word is sent unasked after large spreads, as `Choice` already foresees their size. | The likeliest. |

The last needs to reach any part of a rank's frame.

- **`pread` and `pwrite` on the boxes** need no permission, and leave their pages out of the agent. But `Post::send_into` lands a pass in the notices' private memory, and there are no boxes under `ulimit -f` or `-v`.
- **`process_vm_readv`** reaches any buffer, but needs leave to trace, and could write into a stranger if a process id were used again.

With relays, the word that a machine is ready must travel back over both hops, or a relay holds what its slowest target cannot take.

## The pruning's demand

Its table has a float for each rank, so all ranks together send P squared. [On 256 machines](where-the-time-goes.md#on-256-machines) the pruning's reductions carried 11.4 GB, but took no longer than any other exchange.
So a smaller table saves bytes and memory, and hardly any time unless its wait goes too.

With a table of zones, a group must not go straight to the rank that it wishes for. After stages that were gathered on one rank, a whole zone's share would wish for that one, which would get 16 passes at once.
Send it to the zone's rank at its sender's own place, and even the zone out from there.
