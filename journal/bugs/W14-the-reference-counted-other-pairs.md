# The reference counted other pairs than the solver

**Found by** a model that wrote none of the code, in the first run of the independent check on seed 63628. `396046d6` does not have it.

**How it showed.** With no gradient and no cut-off, blocks that cancel gave 3,955 pairs in `solve` and 3,957 in `reference`. The values agreed.

**Cause.** The [second float](W14-sums-and-powers-missed-the-tolerance.md#two-floats-in-the-reference) of the reference kept some terms from cancelling to exactly 0, and those asked for pairs.

**Fix.** With no cut-off, the reference also carries each coefficient in one float, and a term is 0 just when that is.

**What failed.** At first only the asking went by the single float. The same trial then counted 833 terms for 832.

**Cost.** Eight bytes a term in `reference`, for such jobs.

**Test.** `with_no_cut_off_the_reference_takes_the_same_terms_for_cancelled`, which failed without the fix.
