# Newer fields passed the converter's guard

**Found by** models that wrote none of the code, testing the connectors and following the manual.

**How it showed.** `states`, `otocs` and `overlaps` ignored a transpiler's layout and a first reset, and had the wrong sign. Under `term_values`, a 0 in a dict got the value 1, and projectors shifted all later values.
The time series of a decomposed quench was off by 0.15. Two examples ignored a `preparation`.

**Cause.** The guard and the examples listed the fields that they refuse, so each later field passed. `term_values` and `values_of_last` count the job's terms and gates, which need not be the caller's.

**Fix.** They list what they take. The guard refuses any field that is neither neutral nor checked, and a test holds its lists against the job reader's. Under `term_values` each of the caller's terms is one of the job's, or it is refused.
That showed one more: a sum over all sites is the same under any layout, and so passed without `laid_out`, though its terms' values were permuted.

Nothing can tell where the steps of a reordered circuit were. A count of `values_of_last` passes if the parts on both sides have the same gates. Otherwise it is refused if it falls within an instruction, if it would cut elsewhere
as a count of instructions, or if half of the circuit around it is in the very order that Qiskit's passes leave.

**Weighed and dropped.** Refusing all unequal parts would have refused brickwork circuits that are written by hand. Adding up a projector's strings would need a new field in job files.
My first rule looked only at the two parts. A model that wrote none of it showed that two layers of a brick wall are in Qiskit's order by chance, and that a transpiler puts all of one chain before another, which leaves equal parts.

**Cost.** A circuit with unequal steps that happens to be in Qiskit's order must be converted step by step. The check builds one DAG for each unequal cut.

**Tests.** `python/tests/test_converted_fields.py`.
