# An error bar was false

**Found by** models that wrote none of the code, testing the connectors, the engine and the manual's caveats in 0.3.0.

**How it showed.** All of these ended with status 0, the verdict `estimated` and no warning.

- `converge` gave -0.995 ± 0.01 for -0.097, on a quench whose steps were all under the first cut-off.
- A job built at an angle of 1.57 gave -0.040 ± 0.0015 at 0.8, for 0.260. More noise on a mirror circuit missed by 7,900 times.
- Slopes that were off by up to 1 had errors of 1e-12: at a cosine of 0, behind undone angles, at equal couplings, and by a rate of 0.
- Asking for an estimate took away the warning that the same job gave without one.

**Cause.** One propagation at the build's point was the evidence for all numbers. Other points got its estimate times their growth, and slopes got it times a factor. That propagation squared each dropped contribution by itself, so many small steps seemed to lose nothing.
Warnings went by the estimate of the build's point, and not by the answer's own.

**Fix.** [Each estimate has its own evidence](../estimates-from-their-own-evidence.md), or else it is the bound. A slope or a term's value that the probe refutes makes the accuracy `strayed`, and [one that it cannot check where terms cancel](../slopes-where-terms-cancel.md) makes it `unknown`.
The slopes of a plain job stay as they were.

**Tests.** In `crates/workloads/src/pauli/tests/special_points.rs`, the four of coverage, silence and terms' values fail without the fix. So do `asking_for_an_estimate_removes_no_warning_*`, `no_estimate_rests_on_what_that_release_has_stored`, and the small steps in `python/tests/test_converge.py`.
`a_point_whose_estimate_does_not_fit_is_still_answered` fails on the fix's first form.

**Cost.** With an estimate, a build takes twice the time that it did, and each further point takes a propagation, which is about ten replays. Estimates are up to twice as wide, and 7% fewer runs have one. Slopes away from the build's point have only `gradient_error`.
A job whose bound says nothing now warns of that beside its estimate. A job with no estimate has the rounds and the memory that it had.
