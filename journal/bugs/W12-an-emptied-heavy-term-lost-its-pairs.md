# A heavy term that a quarter turn had emptied lost its pairs

**Found by** a model that wrote none of the code, testing the propagator.

**How it showed.** With no `min_coefficient`, two qubits and three gates gave 0.585, where monoprop and a state vector give 0.170.
The reference agreed with the solver.

**Cause.** An emptied term asks for nothing. That is harmless only if its partner can ask for it, which *keep* forbids for a term
of the observable that is over `max_weight`.

**Fix.** With no cut-off, or one of 0, the build first asks *keep* about the observable. If it refuses any term, no quarter turn
empties one. The reference does the same.

**Cost.** Such a job has the terms that monoprop has, as if its quarter turns were parameters. Other jobs pay one call of *keep*
for each of the observable's terms.

**Tests.** `an_emptied_heavy_term_asks_in_every_kind_of_job`, and a property test against a model in which every term asks, in
`crates/workloads/src/pauli/tests/numbers.rs`.

**What failed, and what is left.** The property test first passed without the fix: random gates seldom fill a term and then drain
it. It now repeats some gates. Propagations afresh were right only because they did not round quarter turns, so the fix for that
needed this exception too.

**Afresh, the first fix was not enough.** A second tester found that the heavy term lived there only by being not quite 0. After 20
quarter turns it underflowed, and where its sum cancelled, rounding decided: values were 0.26 apart. Now, if the observable has a heavy
term, a propagation with no cut-off asks *keep* about each term that is 0. One that is refused stays and asks. So quarter turns can be exact there. It costs
one more call of *keep* for such terms. The tests are `a_heavy_term_asks_afresh_though_it_is_exactly_0` and the property test, which now also propagates afresh.
Folders keep their rules.

The first try kept every empty term and let it ask. A third tester showed that `ising-200k` at its Clifford point, with one heavy term, then went from 13 MiB to over
1 GiB: see `a_heavy_term_makes_no_other_empty_term_ask_afresh`.
