# Tiny worths lost the gradient, and huge coefficients lost pairs

**Found by** two models that wrote none of the code, testing the library and the propagator.

**How it showed.** Worths of 2^-256 gave the right value and a slope of 0. Coefficients of 1.5e308 gave 8.1e307 for -2.5e307, with
status 0.

**Cause.** A replay rounds adjoints under 1e-60 to 0, and only coefficients were scaled to about 1. The build scaled nothing, so a
sum overflowed to NaN, which never asks.

**Fix.** The ranks agree on a power of two near the largest worth, when a plan is finished or restored. A recorded build shrinks
coefficients over 2^900, and its cut-off with them. Powers of two change no other bit. Afresh an overflow reaches the value, and
is an error.

**Cost.** One reduction for each build and each resume.

**Tests.** `worths_of_any_size_keep_the_gradient`, in `crates/hashferry/tests/library/propagator.rs`, and
`a_build_keeps_its_pairs_where_a_coefficient_would_overflow`, in `crates/workloads/src/pauli/tests/numbers.rs`.

**`minimize` too.** A model that wrote none of the code gave it coefficients of 1e-200, and it failed with a point that was not a number. At 1e200 it learnt no curvature, and crawled to another minimum.
It squared the slopes' changes, in the test of convexity and in its first scale. Both now do that in a power of two near the largest change, which alters no bit of other jobs. From 1e-300 to 1e300 it
takes the same builds. See `test_units_and_a_constant_change_nothing`.
