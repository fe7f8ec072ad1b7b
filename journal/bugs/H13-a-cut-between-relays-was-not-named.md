# A cut between relays was not named

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.**

| fault | outcome |
| --- | --- |
| Two of 65 hosts were cut apart, whose link only relayed. | The job hung unnamed, or exited with 1 as deadlocked. |
| Two hosts were cut apart whose other ranks had traffic. | Nobody was named for as long as that lasted. |
| One host's chosen interface dropped large packets. | Each attempt named it and the next had it again, until the job gave up. |
| The chosen interface was cut for 18 s, under a timeout of 30 s. | The attempt failed 12 s after the cut had healed. |
| A routers' link stalled behind a proxy. | It was named up to 0.3 s later than promised. |

**Cause.** Two watches each left the case to the other. A link's clock ran only while its machine's heartbeats passed. Heartbeats were watched only for copies, and for ranks that were stuck.
And heartbeats take the network of the hosts' names, so they said nothing of a chosen interface: neither that it had healed, nor that it was still broken in the next attempt.

**Fix.** Each link has one clock, which runs from its last byte. After three silent beats the agent makes padded calls to that machine, over the interfaces that its links take.
The first call that passes after one has failed starts the clock anew, once, since TCP may back off for as long as the cut has lasted. A silence outlives its attempt until a call passes.
Every call to a chosen interface is padded too, so links pass over one that drops large packets. Stuck ranks have no part in this any more.

**What nearly went wrong.** The old clock began five beats late, which hid that it also stopped three beats late. Counting from the last byte alone would have failed an attempt for a pause just short of the timeout.
So a router takes a link off its list of silent ones as soon as a byte comes.

**What the fix broke.** A model that tested it took the whole chosen network down for over two timeouts. The silences then cleared pair by pair, and the first majority took over from sound hosts, in 5 of 5 tries.
The leader's wait for a host that is cut off now counts only while the rest are a majority. `nobody_is_left_out_as_an_outage_of_the_chosen_network_heals` simulates that.

It found two more. Each silent machine had a thread for its calls, so the loss of 8 of 21 hosts used up a limit on threads. And a call had one beat to connect, so with a longer round trip a healed cut never cleared.
The agent's own loop now makes the calls, and keeps the oldest while it tries new ones. `a_silence_ends_with_a_call_that_takes_many_beats` tests that.

**Cost.** A call a beat for each silent machine and interface. A link over a chosen interface takes one more round trip and 18 KiB to open. A connection that stays dead after its network has healed is named a timeout after the healing.

**Tests.** `any_cut_in_a_grid_with_relays_names_both_ends` and `a_host_that_gets_no_large_packets_on_its_chosen_interface_is_left_out`, in `crates/cli/tests/end_to_end/faults`.
`crates/agent/src/net/waits.rs` draws cuts, back-offs and ends of attempts, and asserts the clock at each beat. Its old test had asserted that the clock stands still while a machine is not heard.
