# The slope floor ignored a gate's scale

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A small gate with a `scale` of 100 had a slope of 0 for 0.3. The missing path was 60 times the stated bound.

**Cause.** The bound held for the slope by the angle. The gradient is by the parameter, which is `scale` times that.

**Fix.** A small gate's sine is raised to the floor times `|scale|`, held between the floor and 1, in the build and the reference.

**Cost.** Small gates with a scale over 1 make more terms.

**Tests.** Both that start with `a_small_gates_slope`, in `crates/workloads/src/pauli/tests/numbers.rs`.

**Why the bound is `|scale| min_coefficient` past a scale of 1 / floor.** A path that is cut off just under `min_coefficient`, before it has met the gate, would add that
times the scale. Nothing shows then whether it will meet the gate. So the old bound holds only if the whole build takes a cut-off that is finer by the floor times the scale,
which is another job, and one that the user can ask for. Two attempts were built and run, and a model that wrote none of the code tested the first:

| attempt | the old bound | what else |
| --- | --- | --- |
| raise the sine past 1 | still false, for paths through the gate's cosine and those that are weak before it | `ising-200k` with one more layer at 0, of scale 1e4, went from 249,000 terms to over 1 GiB. At 1e9, a sum that cancels asked by its rounding, and the solver was 5.8e-5 from the reference |
| divide the whole cut-off | held in every case that was tried | it makes all the pairs of the first, and more |

Both would refuse jobs that ran on the release, such as any with times in seconds and a small angle, to give a slope of 1e9 to eleven digits. Neither was kept.

**What is left has a sign.** The release stated the old bound for every scale, and never kept it. In `the_error_covers_the_path_that_a_small_gate_of_a_huge_scale_lacks`, `gradient_error` shows that the slope of 0 may be 0.9.

Dividing the cut-off [was taken up after all](W26-a-small-gate-of-a-large-scale-lacked-more-than-stated.md).
