# Wide records flooded their owner

**Found by** a model that wrote none of the code, testing the library.

**How it showed.** Each of 64 ranks sent one ragged record of 2 MiB to rank 0, which peaked at 259 MiB and got 128 MiB in one call.
Fixed records did the same after `set_radix`.

**Cause.** On a grid of ranks, every sender could put one record of any size beyond its quota. Only fixed records were known to be wide beforehand, and took a spread.

**Fix.** A record that is wider than the quota makes the round [crowded](../crowded-rounds.md), as too many different records do in a round that combines.
The turns of wide records were drawn by chance, so their bound was only an average. A second reduction now holds back those that drew the same turn, and a rank
gets at most twice its room of 4 MiB, and one sender's records.

**What it costs.** A round with such a record has one more pass, and a reduction before each later one. A pass that could overflow has two. Its records arrive
in another order than in earlier releases, though in the same one in every run. Their journals are replayed in the old order.

**What failed.** The second reduction first allowed a sender only its own load for that one owner. A small record and a huge one behind the same relay are drawn
together, so the huge one held the small one back in every pass, and the round never ended. A model that tested the fix found it. Only the other senders' load counts now.

**Tests.** `wide_records_on_a_grid_come_to_their_owner_a_few_at_a_time` and `small_and_huge_records_that_share_a_relay_all_get_their_turn`, in `crates/hashferry/tests/library/crowding.rs`.
