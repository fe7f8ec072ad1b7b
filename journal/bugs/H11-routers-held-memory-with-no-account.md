# Routers held memory with no account

**Found by** models that measured what is whole on every rank, and what agents hold.

## A relay held its row's traffic

**How it showed.** Beyond 64 machines, if a row of the routers' grid sent to one column, one relay held a pass of each rank in the row.

**Fix.** A router sends a relay up to twice an even share at once. Further parts wait at their sender, whose ranks are charged for them, until the relay calls for them. It does so while it holds under 1 MiB.
It passes them on whatever its own ranks are at. A relay that first waited for its own hop could deadlock on three hops, so that was not built. [A detour](B3-what-is-whole-on-every-rank.md) had cost every round a third hop.

**Cost.** Even traffic sends nothing new. Uneven traffic waits a round trip for each megabyte that passes one relay.

**Tests.** `a_relay_holds_little_when_its_row_sends_to_one_column` and `parts_that_wait_for_their_turns_arrive_in_their_own_spread`, in the routers' simulation.

## Frames for a late rank

**How it showed.** 31 ranks that only sent to a sleeping one left 50 MB in its agent, however small the host.

**Cause.** Credit allowed 64 MiB for each router, and nothing set that aside.

**Fix.** Credit follows the smallest host's memory, so that all its routers hold at most 8 MiB and 1/64 of it. Both were set aside already. Ranks size their batches by the credit, so the layout gives all hosts one figure.

**Cost.** None with 4 GiB for each router. With less, senders run less far ahead, and a large frame takes more round trips.

**Not built.** Writing early frames to disk would let a hung disk silence links. Asking senders to stop comes too late, since small frames use up all credit within a round trip.

**Still open.** Each sender keeps 32 KiB, or every frame would need a message of credit. On thousands of ranks and small hosts, that is more than is set aside.

**Tests.** `the_frames_for_a_late_rank_fit_its_agents_allowance`. `known_issue_the_frames_for_a_late_rank_fit_a_small_host_among_16384_ranks` is expected to fail.
