# A bound in bytes on a round that combines

## The problem

An open round that does not combine has a quota for each pair of ranks. One that combines had none, on the ground that equal records
merge. Different ones do not. An owner of many held a whole pass from every sender, and a relay could hold one from each of 16 ranks although no
owner had more than its share.

## Options

The first three were reckoned on paper.

| option | why not |
| --- | --- |
| the quota on all records | A hot key would fill it with repeats that never leave their sender |
| the quota on different records | A rank whose traffic is all for a neighbour would take P/2 times the passes. The owner would still hold P wide records |
| go ahead, and undo a pass that overflows | Only ranks downstream learn of it, so every pass of every round would need a reduction before its records were handed over |
| **the quota on different records, and a reduction only once some rank exceeds it** | chosen |

The flag rides in the frames' word for "another pass follows". The twins that the count needs are those that the first hop finds anyway.
Loads are summed for each hop and rank, since a sum for each owner misses the relays. Each sender then takes its proportion of the room,
which is P quotas: 4 MiB, and 512 bytes a rank.

A share of less than one record cannot be rounded down, as nobody would send, nor up, as all would. It is rounded by a hash of the rank and
the pass. So for records wider than a share the bound is an average, with a spread of about the root of their number.

## Figures

One round, with ranks as threads on 6 busy cores, one run each. Cells give the figure without the bound, and with it. Memory is the worst
rank's charged peak.

| traffic | P | MiB | most messages | seconds |
| --- | --: | --: | --: | --: |
| 30,000 different records of 8 bytes from each rank to one | 256 | 153, 2.7 | 21, 1,674 | 1.0, 3.0 |
| 500 of 512 bytes | 300 | 153, 8.4 | 22, 580 | 0.37, 1.2 |
| 2,000 of 1 KiB | 40 | 161, 8.1 | 11, 571 | 0.21, 0.22 |
| 8 of 128 KiB | 64 | 132, 10.4 | 14, 494 | 0.15, 0.28 |
| 1,000 of 2 KiB to a different owner each, through one relay in 16 | 256 | 98, 12.2 | 21, 253 | 1.6, 1.2 |
| 600,000 of 8 bytes to the next rank | 70 | 3.0, 3.0 | 190, 399 | 0.63, 0.94 |
| one equal record of 128 KiB from each | 300 | 5.9, 2.3 | 22, 270 | 0.14, 0.64 |

`zipf-9m` at P = 6 and 100, and the large `hot-keys` shape at 6, send as many messages as before. At P = 6 their answers were compared too,
and are the same. Their times differ by less than their noise.

## What it costs

The last two rows pay for nothing, or little. A sender cannot know that a neighbour's load is harmless without asking, nor that the others'
wide records equal its own.
