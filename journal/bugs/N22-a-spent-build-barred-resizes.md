# A build that had left nothing barred every resize

**Found by** a model that wrote none of the code, testing solvers of one's own in 0.3.0.

**How it showed.** A solver dropped the layers of a finished `build`, and freed its table. Each later resize was refused with 2, and with advice about `HASHFERRY_TRUST_BUILDS` that could not help.

**The cause.** Every finished build ran again after a resize, and this one read a table that was gone.

**The fix.** The last builds are skipped like any other step, as far back as all their layers are gone and no old rank had a result of them. The refusal names that variable only where an earlier release has made the build.

**What remains.** Such a build with a result is still refused, and so is one before a later build. A result may depend on P even if it is equal on all ranks, and in Python and C a layer's handle is a plain integer, like a count of slots.
A later build may have replayed the dropped layers.

**Test.** `test_a_build_whose_layers_are_gone_bars_no_resize`. The case with a result is an expected failure.

**Cost.** One reduction after a resize, and one for each build that runs again.
