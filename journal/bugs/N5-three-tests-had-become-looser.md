# Three tests had become looser

**Found by** a model that wrote none of the code, comparing the tests with those of `94b79f1`.

| test | had become | now |
| --- | --- | --- |
| `cuts_that_cost_just_under_a_tenth_bring_no_waiver` | 4 early and 6 later cuts, for 6 in all | The old workload meets the old limits with the rule for trifling cuts switched off. With it on, the three cuts that it adds are named, and no more time may be lost. |
| `a_large_state_that_hardly_changes_is_sampled_once` | 1 to 8 cuts of a state of 10 MB, for exactly 1 | Exactly 1 with that rule off, and for 200 MB with it on. With it on, each cut of the 10 MB is named. |
| the simulation's oracle of reports | It excused any count of an agent with no store. | It excuses only an attempt that, by its own record, resumed from a commit of another P. |

**Why the two counts cannot hold with that rule on.** They contradict the bound. Let the state of 10 MB, whose cuts cost nothing, go on with a step of 9 s. Until then it looks the same, so it too has had one cut
in 8 s, and a crash loses over 16 s. `a_state_that_is_checked_in_no_time_is_cut_once_a_second` runs both ways. The small state that begins the other test needs its three cuts
[for the same reason](B6-a-sudden-long-step-lost-over-ten-seconds.md), as `the_early_cuts_of_that_small_state_are_needed` shows.

`a_copy_of_the_job_that_has_run_on_by_itself_is_refused` had been given new seeds. The old ones pass, and it now runs both.
