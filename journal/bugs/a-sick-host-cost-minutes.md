# A sick host cost minutes, where a dead one cost seconds

## Who found it

A model that wrote none of the code, running faults on the main job. The last two rows were known before, and the one above them was found with the fix.

## How it showed

| it showed as | its cause |
| --- | --- |
| A host that was off the network for 3 s of every 4 left 7 answers in 12 minutes. | No silence reached the patience. A cut did not count toward sickness, and a gathering forgot it whenever it healed. |
| One broken link stopped the answers for 61 s. | A pair got the whole timeout, and the gathering waited another. |
| A hung disk held a restart for over 5 minutes. | Slowness was looked for only while ranks ran. |
| A host that ran for 0.2 s of every 3.7 was never named. | Nothing measured pauses, and a silent host's figures were skipped. |
| A disk that hung in a build held the job for ever. | Only a rank had a call under way, and that was named but never acted on. |
| A host with a low clock was never named. | It looks like the owner of a hot key: its threads run for longer, and do not queue. |
| Of three hosts that were drained at once, one was seated again, and cost a restart. | A host that is let go stops asking in its last report. If that answered a new gathering too, it passed for a sound host. |

## The fix

All but the last are ended by [one account for each host](../sick-hosts.md). That entry has the options, the wrong guesses, the figures and the cost.

A gathering now passes over the agents that have been let go, and does not wait for them. The simulation could not show that race, since it dropped what an agent sends as it ends.
With those messages delivered, five schedules still missed it. The host must hear of its farewell and of the gathering in one directive.

## Tests

`crates/protocol/src/simulation/gaps.rs` draws cuts, half-broken links, flapping, stuttering and hung disks, on the leader too, and bounds the gap. Before the fix, 195 of its 300 schedules failed.
It catches a planted bug that clears the account whenever a cut heals. `crates/cli/tests/end_to_end/faults/sick_hosts.rs` has three of the faults on real processes.
The others are `a_machine_with_a_low_clock_is_named_and_left_out` and `one_that_has_been_let_go_is_in_no_later_attempt`.
