# Routers held memory with no account

**Found by** models that measured what is whole on every rank, and what agents hold.

## A relay held its row's traffic

**How it showed.** Beyond 64 machines, if a row of the routers' grid sent to one column, one relay held a pass of each rank in the row.

**Fix.** A router sends a relay up to twice an even share at once. Further parts wait at their sender, whose ranks are charged for them, until the relay calls for them. It does so while it holds under 1 MiB.
It passes them on whatever its own ranks are at. A relay that first waited for its own hop could deadlock on three hops, so that was not built. [A detour](B3-what-is-whole-on-every-rank.md) had cost every round a third hop.

**Cost.** Even traffic sends nothing new. Uneven traffic waits a round trip for each megabyte that passes one relay.

**Tests.** `a_relay_holds_little_when_its_row_sends_to_one_column` and `long_segments_arrive_in_their_own_spread_among_frames_with_or_without_boxes`, in the routers' simulation. Since `1f64dc6b`, a relay stops reading instead, and there are no turns.

## Frames for a late rank

**How it showed.** 31 ranks that only sent to a sleeping one left 50 MB in its agent, however small the host.

**Cause.** Credit allowed 64 MiB for each router, and nothing set that aside.

**Fix.** Credit follows the smallest host's memory, so that all its routers hold at most 8 MiB and 1/64 of it. Both were set aside already. Ranks size their batches by the credit, so the layout gives all hosts one figure.

**Cost.** None with 4 GiB for each router. With less, senders run less far ahead, and a large frame takes more round trips.

**Not built.** Writing early frames to disk would let a hung disk silence links. Asking senders to stop comes too late, since small frames use up all credit within a round trip.

**Test.** `the_frames_for_a_late_rank_fit_its_agents_allowance`.

## Thousands of senders on a small host

**How it showed.** Each sender kept 32 KiB of credit, or every frame would have needed a message. With 16,384 ranks, that is 512 MiB in a router, where a host of 2 GiB has set 40 aside.

**Fix.** Where the allowance does not give each sender 32 KiB, all share half of it. A sender whose frame needs more asks. The first that ask get 32 KiB for good, out of the other half.
Any other gets it for one frame, once the receiver wants that frame or it fits the sender's share. Ranks size their batches by that share, so a batch never waits for a wish.

With 12 late ranks among 96, on a host of 500 MiB, the agent's heap fell from over 43 MiB to about 17, where 23.8 are set aside.

**Cost.** None on larger hosts. On small ones, a sender's first large frame to a router takes one more round trip. So does each later one, once that router has many partners: over 650 in the case above.

**Not built.** A smaller credit with no asking would take a round trip for each 2.5 KiB there.

**Still open.** Credit does not count the 130 bytes or so that a router needs to keep a frame. So frames of 16 values can still pass the allowance, if every router has a late rank.
On a large host a router can hold 64 MiB, which comes out of the kernel's 1/32 and has no charge of its own. A cap of 8 MiB would leave each of 32 routers 256 KiB, where one sender needs 2 MiB to fill a fast link.

**Tests.** `the_frames_for_late_ranks_fit_a_host_that_has_no_32_kib_for_each_sender`, which fails without the fix, `the_frames_for_a_late_rank_fit_any_host_among_any_number_of_ranks`, and three in the routers' simulation, such as `early_frames_stay_with_their_senders_where_credit_is_scarce`.
