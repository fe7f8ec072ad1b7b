# A resize dropped a pairing that was started and had no layer

**Found by** a model that wrote none of the code, testing solvers of one's own in 0.3.0.

**How it showed.** A `KernelPairing` was resized between `start` and its first `add`. The log said that it was kept, the job committed, and then it failed at either P. A compiled `PairTape` with no layer lost its outputs, and gave 0 for 64 with status 0.

**The cause.** A pairing counted as empty if it had no layer. But it holds its inputs from its start, and then a plan and the results of its passes.

**The fix.** It is empty only if it has no layer and its commit has neither a filing nor a plan. That covers both pairings, the tape, and an earlier release's tape. An `AddTape` with no layer holds nothing.

**Test.** `test_one_with_no_layer_is_empty_only_until_it_is_started`, at each stage of each kind.

**Cost.** Such a resize is now refused with 2, and the job goes on at the old P.
