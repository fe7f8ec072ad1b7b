# The slope floor ignored a gate's scale

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A small gate with a `scale` of 100 had a slope of 0 for 0.3. The missing path was 60 times the stated bound.

**Cause.** The bound held for the slope by the angle. The gradient is by the parameter, which is `scale` times that.

**Fix.** A small gate's sine is raised to the floor times `|scale|`, or to the floor if that is more, in the build and the reference.

**Cost.** Small gates with a scale over 1 make more terms. With times in seconds and scales of 1e9, the bound asks for a slope to
eleven digits, and there is in effect no cut-off behind a small gate. Nanoseconds, or a `slope_floor` of 0, avoid that.

**Tests.** `a_small_gates_slope_has_the_paths_that_its_scale_makes_large` and `a_small_gates_slope_keeps_its_bound_at_any_scale`, in
`crates/workloads/src/pauli/tests/numbers.rs`.

**What failed, and what is left.** The first fix raised no sine past 1, and loosened the bound for scales over 1 / floor. More terms keep
the bound, so that was undone; a folder that was begun under it keeps it. The raised sine now stops at 2^49, since the build rounds a
coefficient to 0 under 2^-50 of the cut-off. A path that a slope lacks for that adds under `2e-15 |scale| min_coefficient`, which for any
cut-off under a twentieth of the 1-norm is less than one rounding of such a slope.
