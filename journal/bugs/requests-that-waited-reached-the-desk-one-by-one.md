# Requests that waited reached the desk one by one

**How it showed.** On a crowded machine, `points_that_wait_share_passes_and_keep_their_bits` counted 153 rounds for 141. The answers had the same bits. No release has this bug.

**Cause.** A desk opens when rank 0 first asks for work, so rank 0 is waiting by then. The client sent a message for each request, and the agent showed rank 0 whatever had come. If it woke between two messages, the first pass was short, and the points could take a pass more.

**Fix.** All that a client has for a desk goes in one piece: one message to its own agent, and one flush of a connection. A connection can still deliver that in parts, which costs a pass at most.

**Measured** with 15 points of `ising-ring.json` on 4 ranks, 25 jobs at a time on 9 busy cores. Before the fix, 29 of 900 jobs took one or two passes more than the rest. After it, none of 900 did.

**Another option** was a mark on each request that more follow, for which the desk would wait. It would hold over a connection too, but a client that pauses between two requests would hold up its own first one.

**Tests.** The one above, and `requests_that_wait_reach_a_desk_in_one_piece` in `agent/src/clients/client.rs`.
