# A multiplexer's blocks were merged unseen

**Found by** a model that wrote none of the code, reading which tests had been weakened before 0.3.0.

**How it showed.** A `UCGate` of two rotations that are 5e-6 apart gave the value of two equal ones. Its expected failure had been turned into a test of the merged value.

**The cause.** Qiskit's constructor merges blocks that are equal to 1e-5, and [keeps no trace](W-qiskits-circuit-for-a-state-was-taken-unchecked.md#no-converter-can-undo-the-merge). A merged gate's circuit was not held against its blocks either.

**The fix.** Importing `hashferry.qiskit` wraps the method that merges, so that a gate notes how far a block has moved. The gate is otherwise what Qiskit makes. The converter refuses one that has moved by over 1e-12, and names `mux_simp=False`.
A merged gate's circuit is checked like any other.

Converting the noted blocks would give the user's value. But Qiskit makes the gate's inverse from the merged circuit, and the two would no longer cancel.

**What remains.** A gate that was made before the import has no note, and gives the merged value, as Qiskit's simulators do. That is an expected failure again. An inverse or a decomposition is no `UCGate`, and has no note either.

**Tests.** `test_a_multiplexer_keeps_blocks_that_are_nearly_equal_or_is_refused` and `test_a_multiplexer_with_repeated_blocks_is_right_or_refused`.

**Cost.** One pass over the blocks for each new `UCGate` in the process.
