# A take-over came later than the promised 4 s

**Found by** a model that wrote none of the code, [listing what the pages promise](N4-pages-disagreed.md). The promise was at first weakened to fit.

**How it showed.** A solver that took 12 s to start waited 12 s for a lost machine, and one with 20 GB a machine waited the whole timeout.

**Cause.** The wait was at least as long as a restart would take. That weighs costs well, but it is not what was promised.

**Fix.** The restart's cost counts only under the waiver, where ending an attempt on a guess throws away more work than a crash may lose.

**Wrong guess.** The time of the start was thought to guard a crowded job against a false take-over too. With 1,024 ranks as four machines on one core, the start took 1.7 s, and the longest silence was 1.4 s. It never counted there.

**Why the rest stays.** After a machine has returned from a silence of over 2 s, the wait is twice that silence. To the others, a machine that is only busy looks just like one that is lost. A fixed 4 s would restart such a job again and again,
against the promise that computing is never taken for a fault. `several_that_grow_slower_are_given_longer_still` and `a_needless_take_over_is_not_repeated` demand it.
A single such machine [now gets less](../sick-hosts.md), as `a_machine_that_grows_slower_is_given_longer_while_that_keeps_the_gap_short` shows.

**Cost.** A job that is dear to restart now restarts for its first silence of over 4 s, which it used to sit out.

**Test.** `a_job_that_is_slow_to_start_waits_longer_only_while_its_bound_is_waived`, in `crates/protocol/src/simulation/outages.rs`.
