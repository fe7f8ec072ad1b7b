# A small gate of a large scale lacked more than is stated

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** With a `scale` of 10,000, a slope lacked 0.9 where the manual allows 0.005.

**Cause.** A path that is cut off before it meets the gate adds the scale times its size to the slope. No rule at the gate can bring it back.

**Fix.** If a small gate's scale is over `1 / slope_floor`, the build and the reference divide the whole cut-off by that ratio, and the log says so. Such a build has another name, so a folder's old
evaluations of it are marked `earlier_rules`. Raising the sine past 1, which the report proposed, [had been tried](W12-the-floor-ignored-the-scale.md) and left the bound false.

**Cost.** Such jobs have more terms, and may be refused where they ran. That is why this fix was turned down once. Other units for the parameter give the old build. No other job changes.

**A second tester** found two faults of the first fix. It made old evaluations again, so a finished folder needed 30 times its memory. And `--fit` gave up at the largest coefficient, which a build
with a scale of 1e9 still divides by 1e8.

**Tests.** `a_small_gate_of_a_large_scale_lacks_no_more_than_is_stated` and `a_small_gates_slope_keeps_its_bound_wherever_its_path_is_weak`, which now has the tighter bound.
A test that asserted the missing path and its error now does so with no slope floor.

**Still open.** A third tester resumed an unfinished ladder of `396046d6`. It goes on from undivided cut-offs, so each new rung is far too fine, and it ended with 12,664 terms where a million fit.
