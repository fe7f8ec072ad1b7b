# Growing the term values garbled stored evaluations

**Found by** a model that wrote none of the code, testing the propagator's Rust calls.

**How it showed.** `grow` took a circuit that asks for the values of two terms in place of one. A resumed run then gave 0.0022 for 0.2128.

**Cause.** The log's rows keep the width of the first circuit, and `grow` compared only words and parameters.

**Fix.** It compares the count of term values too, and refuses before anything changes.

**Test.** `a_grown_circuit_keeps_its_count_of_term_values`.
