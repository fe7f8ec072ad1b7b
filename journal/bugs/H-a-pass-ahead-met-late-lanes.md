# A rank that ran a pass ahead met late lanes

**Found by** the benchmark of resizes. `ising-10m` went from 8 processes to 16 after 731 gates, and ended in its next stage: "rank 6 is in round 59, sending a post, but rank 14 is in round 58". No release has it.

**Cause.** A large rank begins its next post before it reads the last, but only while it has more to send. So some ranks are ahead and others are not.
If the last post has late lanes, a rank that is ahead first waits for the next post to land, while the others are already granting room for those lanes.

A resize makes late lanes likely. It deals out whole sheets, whose rows go on to few ranks. But any build with large ranks and uneven lanes could have met it.

**Fix.** All ranks know when any may run ahead. No lane of such a pass is late. The survey has shown that no rank is flooded, and these ranks are large beside a pass.

**Another option.** All ranks could run ahead, even with nothing left to send. That costs each stage one more wait.

**A wrong guess.** I first looked for a step of the resize that only the readers of old ranks took.

**Test.** `ranks_that_run_ahead_stay_in_step_after_a_resize`. The drawn jobs are too small for a rank to run ahead.
