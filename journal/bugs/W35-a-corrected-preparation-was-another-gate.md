# A corrected preparation was another gate

**Found by** a model that wrote none of the code, testing the manual's caveats in 0.3.0.

**How it showed.** `prepare_state` of a bell curve on qubits that were not 0 gave -0.934, called exact, for Qiskit's 0.914. For one curve in 1,500, a preparation and its inverse did not cancel.

**The cause.** Where Qiskit's circuit missed its state by over 1e-12, [rotations of our own](W-qiskits-circuit-for-a-state-was-taken-unchecked.md) replaced it. They agree with it only on zeros. An inverse was judged apart, so rounding could replace just one of the two.

**The fix.** Qiskit's circuit stays, and a correction goes before it. That is two reflections, which turn only the plane of the zeros and of the state that the circuit takes to the right one. So the gate is exact on zeros,
and elsewhere as near to Qiskit's as that is to its state. An inverse goes by its forward gate. `initialize` resets its qubits, so it keeps the short form.

| option | why not |
| --- | --- |
| small rotations for the correction | It has up to 4^n strings, and the reflections take at most 6 * 2^n rotations. |
| refuse the replacement on used qubits | Amplitude amplification needs just that. Nor are first qubits sure to be 0, since a job can gain steps, states and readouts. |

**A wrong guess.** The correction was first computed from Qiskit's inverse circuit, and a controlled gate was then off by 3e-9. The matrices in such a circuit are unitary only to 5e-9, so it now goes by the steps that they become.

**Tests.** `test_on_any_qubits_a_preparation_is_as_near_*` and `test_a_preparation_and_its_inverse_cancel_*`.

**Cost.** A corrected `prepare_state` takes 11 times the gates: 676 for 63 on six qubits, and 10,803 for 973 on ten, where converting takes 2.7 s for 0.4 s. `initialize`, and states that Qiskit gets right, are as they were.
