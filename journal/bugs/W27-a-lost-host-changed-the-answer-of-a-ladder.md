# A lost host changed the answer of a ladder

**Found by** a model that wrote none of the code, testing hosts that are short of memory. `396046d6` has it too.

**How it showed.** On three hosts of 66 MiB, `--fit --memory 40MiB` ended at a cut-off of 2.74e-4, with a value of 0.0410. If one host was killed for six seconds, it ended at 3.71e-4, with 0.0322 and no warning. A drain did the like.

**Cause.** The heir's ranks had half of their memory, and the ladder took that for its new budget. The leader waits for a host whose memory a job needs, but only once the job has run out. A ladder aims at what it has, so it never did.

**Fix.** An unfinished ladder that finds less room than it has had ends the attempt, as a rung that does not fit would. The leader then waits, if an absent host could give more. If none could, as under a smaller `--memory`,
it tells the next attempt so, and the ladder goes on with what there is.

**A wrong start.** The first idea was to go on aiming at the old room. But a rung's share includes a margin that grows with the budget, so the cut-offs would still have moved.

**Cost.** Such a job now waits for the host, and ends with 75 if that stays away. A launch with less memory takes one more attempt.

**What is left.** A share of free memory differs from launch to launch, so a fall of under a tenth passes for noise, even under `--memory`.

**A second find.** The first fault in a rung used two of its five repeats, since the rung that was begun anew passed for one that had been cut again. Only a cut rung now counts.

**Tests.** `a_ladder_waits_for_a_lost_host_whose_memory_it_needs` and `a_fault_uses_one_of_a_rungs_repeats` failed without their fixes. `an_unfinished_ladder_goes_on_with_less_memory` holds the sound case.
