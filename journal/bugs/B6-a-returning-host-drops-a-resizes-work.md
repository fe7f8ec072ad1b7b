# A returning host's newer `provisional` file dropped a resize's saved work

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it showed.** Three hosts were killed while a resized job saved its count, when one alone had written the newest `provisional` file. The other two took over from the commit before, and were killed before their first save.
When all three were launched again, the build began again from the old commit. That stayed whole, and no answer was wrong. If one of the two was away at that launch, the job
[waited for it](B6-a-take-over-dropped-a-resizes-work.md) in vain.

**Cause.** The leader surveyed only the newest provisional commit that any member named. The two had dropped their ranks of it when they sealed their stores. The one before was whole, but nobody looked for it.

**Fix.** The leader has each commit surveyed that a member names, newest first, until one is whole. While a machine is away, it passes over a commit of which some ranks are there only on proof: a member's index is of a later
attempt, and that member's ranks go on from something else. Surveys only read, and the old commit is judged first in each. What is written and deleted afterwards is as before.

**Cost.** One more survey, which reads the old commit again, for each name that is passed over. A member's report says which provisional commit it surveyed and what it found, so the agents' protocol has a new version,
and hosts with an earlier build form no job with this one. No stored format changes.

**Tried and dropped.** Going on from the next whole commit without that proof. A host that was taken over names a much earlier one, which can be whole while a pair with the newest is only away. The simulation then went
back behind a reported save.

**Tests.** In `crates/agent/src/simulation/resizes.rs`. These fail without the fix: `a_trial_survives_the_return_of_that_machine`, `a_take_over_does_not_wait_for_the_commit_that_it_names` and
`nor_does_it_if_a_machine_that_was_away_meanwhile_still_has_its_ranks`. `a_trial_does_not_go_back_to_an_earlier_commit_while_a_pair_is_away` fails without the proof, and
`the_old_commit_outlasts_a_power_cut_while_that_one_is_passed_over` guards the old commit. On the real programs, each of the tester's two scripts showed its bug in one run before the fix, and in neither of two after it.
