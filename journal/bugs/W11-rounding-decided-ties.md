# Rounding decided ties with the cut-off

**Found by** two models that wrote none of the code, testing the propagator and its answers.

**How it showed.** With angles of π/4 and a `min_coefficient` of 2^-9, a value was 1e-3 from the reference's, and another differed
by 0.016 between values of P. With a cut-off of 0 and a circuit that is partly undone, gradients were up to 0.49 apart.

**Cause.** Many contributions equal such a cut-off exactly, and the comparison had no margin. Cosines are multiplied in groups
that follow the stages, and stages can depend on P. Under a cut-off of 0 the tie is with a sum that cancels, to 0 or to 1e-17.

**Fix.** A contribution must exceed the cut-off by 1e-9 of it, in the build, its filters, the count of terms afresh, and the
reference. That is what exact arithmetic does with a tie. No margin helps at 0, so a recorded build there holds marks, as one with
no cut-off does: only a sine or a cosine of 0 leaves a term empty.

**Cost.** None that shows: a build took 1.25 s before all changes of rule and 1.23 s after, or 0.99 s and 1.04 s with a parameter
for each gate. The figures are the least of nine runs of `ising-1m` at P = 1, on a busy AMD EPYC virtual machine, where they vary
by a tenth. The four named `ising` jobs keep their counts, and their values to 1e-16. A job with ties has fewer pairs, and one
with a cut-off of 0 may have more.

**Tests.** `a_contribution_that_ties_with_the_cut_off_makes_no_pair` holds the solver and the reference against whole-number
arithmetic in `a + b √2`. It and `under_a_cut_off_of_0_a_sum_that_cancels_still_asks` are in
`crates/workloads/src/pauli/tests/numbers.rs`.

**What failed, and what is left.** Any rule has an edge, and the value jumps there by what the pair adds. Two runs that round a contribution
to its two sides cannot agree, and only the same order of all products would rule that out. The edge now lies at 1 + 1e-9 times the cut-off, where only a
cut-off chosen for the purpose puts many contributions. `only_rounding_at_the_very_edge_can_decide_a_pair`, in `tolerances.rs`, comes within 1e-14 of it. Afresh with no cut-off, a sum that cancels still counts as a term or not by rounding. Its
coefficient is then 1e-17, so only counts differ.

**A second tester** found that an operator's `above` lacked the margin, so its files had 3,604 rows for 3,522 `terms`. It has it now: see
`an_operator_leaves_out_the_ties_that_its_count_of_terms_does`.
