# Quiet ranks paid for every spread, and the figures hid it

**Found by** two models that wrote none of the code, testing memory and the library.

**How it showed.** At P = 66, a rank with one entry in each of 2,000 layers had 88,064 routing bytes, where the bound allows 40,320. A rank with no
part in a layer of 30 passes kept 100 bytes for it and sent 30 messages in each replay. The result showed those bytes as `local_bytes`.

**Cause.** One rank with many lanes made a pass a spread. Every rank takes part in a spread, so each had to store that it was one.
Two more things hid bytes from the bound: a record with no crossing entry counted as local, and the local share of a route was taken
against one pass in place of all, so a layer of a few passes had its whole route booked as local.

**Fix.** Each rank's vote on a pass now rides where its number of lanes did. A rank vetoes the spread unless it has two crossing entries for it, counted
over the route so far. The pass then replays by frames, and a rank with no part stores nothing. A hop with a lone lane is stored in the shorter, narrow form,
since one entry with a 32-bit slot otherwise passed the bound by itself. Both figures are booked rightly. The manual now bounds tags of any width.

Layers that earlier releases stored keep their spreads, and those bytes now show as `routing_bytes`. A journal holds the votes, so commits have format 5,
and a journal of format 4 or 3 is replayed under its own rules.

**What it costs.** A layer in which most ranks have many lanes and one sends nothing replays with a frame for each lane. The vote comes before a rank
knows what it will get, so one that only receives in a first pass vetoes too. Such frames take about 140 bytes each while they are under way, which the budget is now charged for.

One run each of a debug build, on 4 busy cores of one machine, before and after both this fix and [the next](B7-replays-waited-for-ranks-that-they-did-not-need.md).
The times differ by less than their noise, and the values have the same bits.

| job | P | messages of the median rank | seconds of an evaluation |
| --- | --: | --: | --: |
| `ising-10m` | 256 | 450, 758 | 3.8, 3.1 |
| `ising-200k` | 256 | 369, 1,429 | 1.2, 0.8 |
| `ising-10m` | 48 | 531, 9,111 | 2.1, 1.7 |

The worst case is a layer in which each rank sends four values to every other, but for one rank that is idle. With ranks as threads on the same cores, over TCP:

| P | ms for a replay with no idle rank, and with one | MiB of all ranks and routers |
| --: | --: | --: |
| 256 | 14, 48 | 83, 182 |
| 1,024 | 90, 1,618 | 551, 912 |

**Tests.** `crates/hashferry/tests/library/quiet_ranks.rs`, and the stored journals in `crates/cli/tests/end_to_end/stored_folders.rs`.
Twelve jobs on 40 to 130 processes that the build before the fix began under `--commit-every 1` also resumed with the right bits.

**What was ruled out.** One mark for a whole layer, in place of one for each pass, still costs an idle rank bytes for each layer, and layers have no limit.
Sending a dense pass's frames in batches would bound their memory, but a paused rank would then hold up the later batches of ranks that do not need it.
