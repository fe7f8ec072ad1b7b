# Restarts and warnings named the wrong cause

**Found by** models that tested the transport and the loss of racks. All four were known issues.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A firewall reset one of the leader's links, and the restart called the leader dead. | One refused call was flooded as a death. | It is flooded as one machine's word. An agent is dead once all its neighbours say so, or one does and it has been silent for two beats by every way. | `that_end_is_not_called_dead` |
| A damaged store was reported as an agent that had ended. | The agent started afresh, and the others saw only its new life. | It first floods its reason. | `an_agent_that_says_why_it_ends_is_quoted` |
| While a lost rack was awaited, its hosts were named as slow. | Their last figures were compared with those of hosts that had since stopped working. | Silent members are not judged. | `machines_that_are_awaited_are_not_slow_for_what_they_last_reported` |
| In the same wait, sound hosts were named for packet loss. | They counted what they sent again to the lost ones, of which only one was left out. | No link to a silent machine counts. | `packets_for_a_silent_machine_are_not_counted` |

**Cost.** If one of a dead agent's neighbours is away too, the restart begins up to three beats later, which is 1.2 s.

**What cannot be told.** A firewall that resets all of a host's connections looks just like the end of its agent.

**Still open.** The trials `slow_hosts-602-0` and `slow_link-602-0` each passed once more, at a load of about 20, with no change to how slowness is judged. Why they had failed is not known.
