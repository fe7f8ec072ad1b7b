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
`crates/protocol/src/pace_tests.rs`, and `a_sealed_array_is_not_read_again` in `crates/core/src/commit/cut.rs`.

**Wrong guesses.** At first the waits counted toward the waiver, so two commits of 3.5 s brought one that the bound did not need.
The pace was taken for the whole cause. A profile then showed the checksums at more than twice the cost of the restore's new pages.

## Where an attempt's time goes

This part is open: the script that allows 20 kills still fails in about three runs of eight. These are shares of the ranks' CPU time in its attempts, by `perf`, on 4 cores at a load average of 55 to 85.

| part | debug build | release build | needed |
| --- | --: | --: | --- |
| reading 620 MB from the agent | 20% | 12% | [yes](H7-an-attempt-shorter-than-its-restore.md) |
| new pages for them | 15% | 21% | yes |
| checksums of the pass's 170 MB of inputs, at each cut | 16% | 9% | only where they have changed |
| the stages, their rounds and the cut's copy | the rest | the rest | yes |

**Fix.** A restored pass seals its inputs, and notes the range that its stages could write: forward their own and later stages' slots, and backward only their own. A cut reads only that range. A stage is handed
no slots past its end. It costs a binary search for each stage.

| debug builds, in turn | kills for one evaluation | median |
| --- | --- | --: |
| before | 19, 22, 33, 19, 23, 15, 16, and 70 before it gave up | 20.5 |
| after | 11, 17, 23, 11, 20, 22, 14, 37 | 18.5 |

**Tests.** `only_the_touched_blocks_are_read`, in `crates/core/src/commit/blocks.rs`. `a_pass_that_is_cut_every_few_stages_keeps_its_bits`, in `short_lives.rs`, gets a wrong gradient if the way back notes no range.

**Weighed and dropped.** A third of the attempts gain nothing, mostly where new pages were slow to get. A model of the attempts, with a restore whose time varies so, gave the measured 23 and 18 kills for the two builds. In it, six other rules for the
strides saved a tenth at best, and some lost where cuts are dear. With no failed attempt at all it would still take about 11.
