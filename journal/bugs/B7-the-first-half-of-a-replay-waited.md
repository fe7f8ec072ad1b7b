# The first half of a replay waited for a late rank

**Found by** a model that wrote none of the code, testing solvers of its own.

**How it showed.** `hf_replay_read`, which never waits, took the 5 s by which its receivers were late. That needed two machines and a layer of several passes.

**Cause.** The frames that leave ahead of their pass were sent to the end in the first half. Once earlier replays had spent the sender's credit, that blocked.

**Fix.** The first half writes what fits of those frames, and the second half completes them.

**What it costs.** In such a replay, the first pass's frames within the machine leave in the second half.

**Test.** `the_first_half_of_a_replay_of_several_passes_does_not_wait_for_a_late_rank`, in `crates/hashferry/tests/library/quiet_ranks.rs`.
