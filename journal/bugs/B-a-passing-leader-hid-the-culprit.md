# A passing leader's status hid the culprit

**Found by** `a_killed_agent_is_named_when_no_restart_is_left`, which failed in CI on a loaded machine.

**How it showed.** The leader's agent was killed with no restart left. The error named it, but `status` had no culprit and no reason. With ten copies of the test on four busy cores, that was so in 64 runs of at most 500.

**Cause.** Machine 1 led for a moment, and wrote that the job ran. The leader's new agent ended the launch, and wrote that with the epoch 0, since it had been in no attempt. A reader took the newer file, which was often machine 1's.

**What failed.** Having every machine that had spoken write the ending too left 14 failures in at most 400. Why those missed the ending was not traced.

**Fix.** A status file has the epoch that its folder had promised. One that says that the launch has ended outranks those that say that it runs, up to that epoch.

**Cost.** None.

**Tests.** `a_leader_that_was_taken_over_does_not_have_the_last_word` has the case. The first test then failed in no run of the same loop.
