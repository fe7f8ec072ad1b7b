# A lost host changed the answer of a ladder

**Found by** a model that wrote none of the code, testing hosts that are short of memory. `396046d6` has it too.

**How it showed.** On three hosts of 66 MiB, `--fit --memory 40MiB` ended at a cut-off of 2.74e-4, with a value of 0.0410. If one host was killed for six seconds, it ended at 3.71e-4, with 0.0322 and no warning. A drain did the like.

**Cause.** The heir's ranks had half of their memory, and the ladder took that for its new budget. The leader waits for a host whose memory a job needs, but only once the job has run out. A ladder aims at what it has, so it never did.

**Fix.** The agent tells a rank if an absent host leaves it less than `--memory`. The ladder then notes its state, in a region that only such commits have, and climbs on. If it reaches the job's own cut-off, the answer
is the undisturbed one. If it would end for memory, the short ranks end the attempt, and the leader waits for the host. With the whole budget back, the ladder returns to the noted state.

**Cost.** Such a job now waits, and stops with 75 if the host stays away, where it used to give a coarser answer. That goes for a drained host too. The rungs on less memory are work for nothing. Each attempt of a ladder has one more
reduction, and the welcome one more field.

**What is left.** A ladder with a little less memory has other rungs, and might jump to the job's own cut-off where the undisturbed one ends just above it. That was not seen.

**A first attempt, which was undone,** is in `f4b3d1ca`. An unfinished ladder that finds less room than it has had ends the attempt, as a rung that does not fit would. The leader then waits, if an absent host could give more. If none could, as under a smaller `--memory`,
it tells the next attempt so, and the ladder goes on with what there is.

**A wrong start.** The first idea was to go on aiming at the old room. But a rung's share includes a margin that grows with the budget, so the cut-offs would still have moved.

**Why it was undone.** It passed the finder's script and seven runs of its test, and had two faults:

- Under load, its test failed: the job took over and went on. The likely cause is that every rank raised the error, so the leader could hear it from a host that had all of its budget, and see nothing to wait for.
- Another model found that a ladder with no `--memory`, which needed 4% of its room, now waited for a lost host where it used to take over.

**A second idea** was to wait as soon as memory steers a rung. It does so from 7% of the room on, so jobs that fit well would have waited. And rungs that ran on less memory cannot be rescaled exactly.

**A second find.** The first fault in a rung used two of its five repeats, since the rung that was begun anew passed for one that had been cut again. Only a cut rung now counts.

**Two gaps.** A model that tested the fix still got a coarser answer in two ways. A sick host that stayed a member, with no ranks, did not count as away. And a `--memory` over a host's share of free memory never counted as cramped.
The leader now marks each layout that a fault has shaped. In such a one, a host is cramped if it has more than its own ranks, and under `--memory` for each. `a_ladder_keeps_its_bits_through_a_host_whose_ranks_keep_dying` has the first.

A third way stayed open, until [one rule replaced all of this](a-ladder-ended-at-another-cut-off.md). If a host with less than `--memory` replaces the lost one, all hosts are there, just as in a job that was launched on them. To wait for a larger one would stop such jobs.

**Tests.** `a_ladder_keeps_its_bits_through_a_host_that_is_lost_early` and `_late` replace an expected failure. A third guarded against the needless wait, and went with that behaviour. `a_fault_uses_one_of_a_rungs_repeats` failed without its fix.
