# Sound circuits crashed the converter

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** A `TypeError` for a circuit on physical qubits from `qiskit.qasm3.loads`, an `AttributeError` for Aer's `PauliError`, and a `ValueError` for an `MCMTGate` of a matrix with two targets.

**Cause.** Three assumptions about Qiskit's objects: that a layout's methods work, that every error has circuits, and that a controlled gate has one base gate.

**Fix.** One function reads layouts, and takes the importer's for none. A `PauliError` is made a `QuantumError`. A gate counts as a controlled matrix only if the widths add up.

**Cost.** None.

**Test.** `test_a_pauli_error_physical_qubits_and_a_matrix_on_two_targets_are_converted` in `python/tests/test_converted_fields.py`.
