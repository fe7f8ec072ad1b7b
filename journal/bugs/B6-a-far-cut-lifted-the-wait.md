# A cut that was ordered far ahead lifted the wait

**Found by** a model that wrote none of the code, reading the fix for [jobs that are hit often](H7-a-job-that-was-hit-often-crawled.md). It was not seen in a run.

**Cause.** A rank that has 9.5 s at risk goes on if a cut has been ordered, since that lies at the next safe point. Counted cuts lie far ahead. The leader brings them forward by the clock,
but while it is frozen or starved, the ranks had no bound.

**Fix.** The order says that it is far off, and ranks then wait as if there were none.

**Cost.** One more word on the board, in a cache line that a safe point already reads.

**Test.** `a_cut_that_is_ordered_far_ahead_does_not_lift_the_wait`, in `crates/agent/src/protocol/pace_tests.rs`.
