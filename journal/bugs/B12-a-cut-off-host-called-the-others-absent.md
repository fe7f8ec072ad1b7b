# A host that was cut off called the others absent

**Found by** a seeded test that was written for [an older note](../deadlines.md), that a first `waiting` line can name a healthy host. 22 trials on real processes had not shown that, since they read only the healthy hosts' logs.

**How it showed.** A host that had lost all its links first said that it was cut off. Then it said that rank 0's machine "has not joined the job, or has another secret".

**Cause.** A leader that waits names the first machine away, unless the last culprit is among those. Here the last culprit was the leader itself.

**Fix.** While it hears only a minority, it goes on naming itself, and lists the machines away. It costs nothing.

**What is left.** The healthy hosts named nobody else in any of 300 schedules, with links that fall silent one by one. A machine whose agent gets no core for 2 s is still mentioned, since no other can tell that from a cut.

**Test.** `a_machine_whose_links_fall_silent_one_by_one_is_the_only_one_named`, in `crates/agent/src/simulation/outages.rs`.
