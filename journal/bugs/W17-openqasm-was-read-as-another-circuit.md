# OpenQASM was read as another circuit

**Found by** models that wrote none of the code, testing the connectors.

**How it showed.** `load` gave wrong values that were called exact. `gate turn(theta, phi)` got its angles in alphabetical order. `q[0:-1]` was no qubit at all. An `id` lost its noise, and
`inv @ ctrl @ cu` its fourth angle. In OpenQASM 2, each gate after `opaque delay` was taken for the one before.

**Cause.** Qiskit's parsers were trusted, and the tests held them only against Qiskit. The converter also dropped any instruction that was named `delay` or `barrier`.

**Fix.** Qiskit's importer still walks a file of version 3, but `_qasm3.py` reads what it got wrong. A defined gate's body is read for each call with that call's angles, so nothing is bound by name. Ranges are spelled out.
A modifier is kept for the converter to apply, unless the result is a standard gate. In version 2, Qiskit is given no gate whose name the file declares. The converter knows delays, barriers, resets and measurements by their classes.

Reading the importer showed four more. `q[0:3]` of three qubits was clipped, `rx(1/2)` and `pow(1/2)` were 0, and `rx(1, 2)` took the 2 for something else. Those are refused with their line.
`pow(0.5) @ p(4.0)` was `p(2.0)`, and is now the principal root.

**What failed.** One annotation for each modifier: Qiskit cannot assign the parameters of an annotation within another. They are now one list.
Renaming a gate's parameters so that they sort was the first plan, but a root within the body can only be taken once the angles are known.
A model that wrote none of the fix then found two sound files refused: a root of `cp(a)` in a body, and 17 controls on `rz`. Both are mended.

**Cost.** The importer's private methods are overridden, so its version is held to 0.6. A fractional power of a gate with a free input is refused, since it is not linear.

**Tests.** `python/tests/test_openqasm.py` draws texts with their matrices. 49 of its 50 fail on `396046d6`, and 1,150 more seeds pass.
