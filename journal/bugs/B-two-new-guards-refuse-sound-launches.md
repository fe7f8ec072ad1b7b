# Two new guards refuse sound launches

These bugs are open, and no fix was tried. Each came with the fix of a wrong answer, which is worse, so those fixes stay.

**Found by** a model that wrote none of the code, trying to break those fixes.

**A mended input.** A resize from 2 to 4 processes fails before any commit, since a new rank's input is bad. Once that is mended, the next launch exits with 2, "part-3 has changed", even at the old P.
[The new ranks' inputs are recorded](W-new-inputs-passed-for-outputs.md) when the attempt begins, though no commit comes from them yet. While the commit has another P, they could be taken afresh.
`--accept-changes` gets past it.

**An idle generator.** A result is copied back into a variable's first value, which also holds a random generator that nothing draws from. Every resume is refused, since
[any stale generator](W3-a-repeated-draw-passed-for-a-copy.md) ends the exemption for such a copy. Only one whose state has changed would need to.

**Tests.** Both are expected failures in `python/tests/test_needless_refusals.py`.
