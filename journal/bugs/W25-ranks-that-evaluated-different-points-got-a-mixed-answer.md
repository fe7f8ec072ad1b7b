# Ranks that evaluated different points got a mixed answer

**Found by** a model that wrote none of the code, testing the bindings.

**How it showed.** Each rank draws its own point. All got 0.391, marked `exact`, which was right at none of the points. Ranks that differed in a coefficient or in the build's point passed too.

**Cause.** The propagator compared nothing between ranks.

**Fix.** The digests of the build, of each point and of the stops go into the history that every frame carries, so the first exchange fails.

**What it cost.** Two more hashes of a point for each pass, and no message.

**Test.** `ranks_that_differ_in_a_point_or_a_circuit_are_refused`.
