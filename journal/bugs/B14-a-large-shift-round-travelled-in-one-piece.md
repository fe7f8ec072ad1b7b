# A large shift round travelled in one piece

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** Two ranks sent each other 64 MiB of records, and failed a budget of 160 MiB. An open round took 12 MiB for them.

**Cause.** Shift rounds had no passes, since their ranks do not all hear from each other, and so cannot agree on how many follow.

**Fix.** Only partners have to agree. Each frame says whether its sender has more, or has been told of more to relay, and two partners go on until neither has.

**What was not done.** Taking each partner's records in turn would have kept the order of arrival. But partners form chains of up to P/2 ranks, which would then send one after another.

**What the fix broke.** A model that tested it had a C solver receive into the array that it sent. Later passes then sent what earlier ones had brought, and 137,856 of 200,000 cells were wrong, with status 0.
So `hf_shift_round` makes one charged copy of records that exceed a pass, and in C and C++ such a round's memory still follows its size. `a_large_shift_round_may_receive_into_the_array_that_it_sends` tests that.

A large open round had the same bug in every release, and now sends a copy too. `declare` has no room for that, so to copy always would have ended sound jobs with 3. It copies if the budget has eight times
the records to spare. Otherwise it takes their checksums before and after, and ends with 3 only if they changed while passes were still to come. So a C or C++ rank with memory to spare holds its records twice
during an open round. `so_may_a_large_open_round_unless_the_budget_has_no_room_for_a_copy` tests all three ways.

**Cost.** If P is no power of two, a shift round of over 65,536 records or 2 MiB a rank has another order of arrival, so the last bits of its sums change. The commit format rises to 6, and older journals are replayed in one pass.
`declare` still allows for a whole round.

**Tests.** `a_large_shift_round_arrives_a_pass_at_a_time` and `so_it_does_through_relays`, in `crates/hashferry/tests/library/rounds.rs`. `tests/folders/396046d6/journaled-shifts` holds an old journal.
