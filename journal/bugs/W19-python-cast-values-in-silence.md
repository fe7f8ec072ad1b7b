# Python cast values in silence

**Found by** two models that wrote none of the code, following the manual and testing the bindings.

**How it showed.** With `column("heat", 1)`, `heat.values = heat.values / 2` gave 0 for 250. `all_reduce` of 2^62 on two ranks gave -2^63, and dropped a mask. Complex coefficients and worths lost their imaginary parts.

**Cause.** Assignment, `asarray` and `astype` cast unsafely, and numpy's complex scalars convert to `float` with a mere warning.

**Fix.** One function, `_casts.cast`, converts a column's values and fill, a kernel's result, a worth, and the numbers of circuits and points. It refuses any change but a float's rounding. A kernel's integers may still wrap, as the manual says.
No array argument may have masked elements. A lone `int64` is reduced in 128 bits, and a list of Python's integers that wraps ends the job.

**What was weighed.** The report proposed `same_kind`. That lets `int64` wrap into `int32`, and refuses `np.arange(n)` for a column of `uint64`. So values are compared, and not types.

**What failed.** With only the integer widened, ranks that mix `0` and `0.5` were told of sizes and not of types. A lone float now travels as wide.
A model that tested the fix found three casts that it had missed: tuples into a structure, a dtype with a shape, and a list of integers on both sides of 2^63, of which numpy makes floats.

**What it cost.** An assignment from another dtype makes a temporary array, and compares it if the cast is not safe.

**Tests.** `python/tests/test_casts.py`.
