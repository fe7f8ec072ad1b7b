# A controlled rotation about the identity lost its phase

**Found by** a model that wrote none of the code, trying 1,470 of Qiskit's gates with controls, inverses and powers.

**How it showed.** A Hadamard test of a Hamiltonian's constant term gave a wrong value, called exact.

**Cause.** The definition of a `PauliProductRotationGate` about the identity lacks the phase that its matrix has.

**Fix.** That gate is converted directly, also within a control that Qiskit has already spelled out.

**Weighed and dropped.** Holding every small gate's definition against its matrix. An evolution gate's differ on purpose, and no other gate was found to differ.

**Cost.** None.

**Test.** `test_a_controlled_product_rotation_keeps_its_phase` in `python/tests/test_converted_fields.py`.
