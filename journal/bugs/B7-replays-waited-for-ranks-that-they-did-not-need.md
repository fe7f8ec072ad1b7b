# Replays waited for ranks that they did not need

**Found by** a model that wrote none of the code, testing the library, and by an earlier one that read the new rounds.

**How it showed.** Two ranks sent 50,000 records each to one owner. Their replay stood still for as long as a rank with no part in it was stopped.
So did any replay in which one rank had five lanes to ranks 64 or more away. The manual had been changed to allow the second.

**Cause.** Four things made a pass a spread, which waits for every rank: an owner that had taken its records in several windows, far lanes that counted
eightfold, the lane that stays counting as a 33rd, and many lanes among up to 64 ranks. After `keep`, lanes that had become empty still counted.

**Fix.** One rule, in `round/ballot.rs`: P is over 64, some rank sends to more than 32 others, and [every rank has a part](B3-quiet-ranks-paid-for-spreads.md).
The manual has its earlier promise back, with that third condition added.

**What it costs.** The gain of the far lanes is gone. When it was [measured on separate machines](../cost-of-a-round.md), a replay with 20 to 24 lanes a rank took 84 ms by frames
and 38 to 41 ms as a spread. That was not measured again. From 34 to 64 processes a dense stage of `pauli` takes a frame for each lane, as smaller jobs do. The router of a hot owner holds up to each sender's credit in a replay, where it held one window.

**Test.** `a_replay_does_not_wait_for_a_paused_rank_that_nobody_needs`, in `crates/hashferry/tests/library/quiet_ranks.rs`. It replaces
`many_far_lanes_replay_as_a_spread_and_as_many_near_ones_by_frames`, which demanded the narrower promise.
