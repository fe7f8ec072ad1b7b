# A stale build went unnoticed

**Found by** a model that used `6feeafd2` as a physicist would.

**How it showed.** SciPy took the energy of `efficient_su2(12)` to -15.84. The ground state is -14.93, and that point's true energy -14.22. The build read `unknown` at its own point, where it was right to 0.003,
and the same at the end, with the same `kept`. The manual said to build again when warned, and no new warning came.

**Cause.** Only the probe could call a point strayed, and only where its own bound was narrow. And each label warned once for a build, so one that was doubted from the start had nothing left to say.

**Fix.** Each replayed point has a growth, and over 3 it has strayed, with a warning of its own. That run is now flagged at its second step, while off by 0.025.
[The design](../noticing-a-stale-build.md) has the options with their numbers, a wrong guess, the cost, and what is still missed.

The manual also advised lowering the cut-off and seeing whether the value holds. A 4 × 4 quench held at 0.926(5) and is 0.9024. It now says that such runs can only show that a value has not converged.
`dropped` was 0.030 there, for an error of 0.024.

**Cost.** Under 1% of an evaluation without noise. A point near a build at zeros now reads `strayed` even if its bound is narrow. `minimize` takes up to a third more builds on small problems.

**Tests.** `library/stale.rs` has growths that can be worked out by hand, and `pauli/tests/sizes.rs` holds them against `reference` on both sides of every size. `test_stale_builds.py` has SciPy and `minimize`.
Restarts, a resize and folders of `6feeafd2` each have an end-to-end test.
