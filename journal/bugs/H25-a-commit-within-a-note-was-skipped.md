# A commit within a note was skipped

**Found by** a model that wrote none of the code, by reading. Three tries on real processes did not meet it.

**How it showed.** In a test, ranks that were asked for a commit between two pieces of a long step's notes made none. A join, or the mending of an only copy, would then wait for the next step, and the client may have died.

**Cause.** No commit may hold half a note, and the ranks counted on the rest coming.

**Fix.** They drop the half, and commit. A client that lives hears that it is missing, and sends it again.

**Cost.** That client reads the terms once more.

**Test.** `a_commit_between_the_pieces_of_a_note_waits_for_no_client_and_holds_no_half_note`.
