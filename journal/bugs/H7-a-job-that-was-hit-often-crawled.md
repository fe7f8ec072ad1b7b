# A job that was hit often crawled

**Found by** the [independent check](../independent-check.md), and again by a model that wrote none of the code, testing the history of served jobs.

**How it showed.** A rank was killed after each fifth of an evaluation's CPU time. The job gained about a round in every other attempt, though its ranks
ran 25 to 30, and took over 100 kills for one evaluation.

**Cause.** Three things.

- The leader orders cuts when it looks, every 0.4 s, and such an attempt lives for less. So the cut came either too late, or at the first safe point.
- While that cut was being committed, the ranks used up the rest of the attempt on work that no cut would cover.
- Each cut took the checksums of the whole plan, 450 MB that never change. That was half of the ranks' time in these attempts.

**Fix.** From the second short attempt on, cuts are ordered in advance by counting safe points (`protocol/strides.rs`), and the ranks wait for their commits.
The clock still brings such a cut forward if steps have grown. A finished plan is *sealed*, and a cut that has stored it under that seal does not read it again.

| | kills for one evaluation |
| --- | --: |
| before | 134 |
| counted cuts alone | 37, 38, 67, and once it gave up |
| with the sealed plan | 17, 26 |

Those are debug builds on 4 cores, at a load average near 45. With no cost for restoring or cutting it would take 5.

**What it costs.** After repeated failures, ranks wait for their commits in the first 3 s of an attempt, and for two commits at least. Cuts within evaluations got cheaper.

**Tests.** `crates/cli/tests/end_to_end/faults/short_lives.rs`, `a_job_that_is_hit_often_cuts_where_the_last_attempt_got_and_then_doubles_that` in
`crates/agent/src/protocol/pace_tests.rs`, and `a_sealed_array_is_not_read_again` in `crates/hashferry/src/commit/cut.rs`.

**Wrong guesses.** At first the waits counted toward the waiver, so two commits of 3.5 s brought one that the bound did not need.
The pace was taken for the whole cause. A profile then showed the checksums at more than twice the cost of the restore's new pages.
