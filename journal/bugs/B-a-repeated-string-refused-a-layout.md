# A repeated string made a laid-out observable pass for a moved one

**Found by** a model that wrote none of the code, testing the Qiskit converter.

**How it showed.** An observable such as `H0 + H1`, with one string in both, was refused under a transpiled circuit with the advice to say `laid_out=True`.
That was so even on a wider device, where the observable's width shows that it was laid out.

**Cause.** The [check of layouts](W7-qubits-under-a-transpiled-layout.md) subtracts the moved observable from the given one, and wants exactly 0.
With repeated strings that is a sum such as 0.1 + 0.2 - 0.1 - 0.2, which in floats is not 0.

**Fix.** Equal strings are added up first, so each difference is of two numbers.

**Cost.** One more `simplify` of the observable, for a transpiled circuit.

**Test.** `test_a_repeated_string_does_not_pass_for_a_moved_observable`, in `python/tests/test_qiskit_input.py`. Both of its cases failed before the fix.
