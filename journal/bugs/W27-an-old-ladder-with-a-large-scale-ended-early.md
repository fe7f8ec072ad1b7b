# An old ladder with a large scale ended early

**Found by** a model that wrote none of the code, testing the fix of W26, which caused it.

**How it showed.** An unfinished `--fit` of `396046d6`, with a gate at 0 of scale 1,000, ended with 12,664 terms where a million fit, and blamed memory.

**Cause.** With such a gate, a build now keeps far more terms at the same cut-off. The next rung was aimed by the old ones, and so nothing below the last of them fitted.

**Fix.** If a gate's scale makes the build finer than its cut-off, an unfinished ladder of an earlier release starts again from its first rung. A finished one keeps its answer.

**Cost.** The old rungs' work, once.

**Test.** `a_stored_ladder_with_a_large_scale_ends_where_a_new_one_does`, on a folder that the release made. It failed without the fix.
