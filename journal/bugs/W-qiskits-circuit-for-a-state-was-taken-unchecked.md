# Qiskit's circuit for a state, or for a controlled matrix, was taken unchecked

**Found by** a model that wrote none of the code, testing the converter with nearly equal numbers.

**How it showed.** `initialize` with a Bell state and noise of 1e-7 gave XX = -1 for +1. In a controlled `HamiltonianGate`, 200 time steps of 3e-5 gave 0 for -0.012.

**Cause.** Qiskit's synthesis takes nearly equal numbers for equal. Only a `UnitaryGate`, alone or directly under a control, was held against its own numbers.

**Fix.** The definitions of `StatePreparation`, `Isometry` and `UCGate` are applied to one state and compared with the gate's numbers. A state that is off by over 1e-12
is made by multiplexed rotations of our own, whose angles are Walsh transforms. The other two are refused beyond 1e-9. A controlled gate whose base needed a correction
becomes the control of the corrected steps. Gates that Qiskit gets right keep their circuits, so their jobs are the same.

**Cost.** One state vector for each such gate. A controlled gate that holds both a corrected matrix and a parameter is refused.

**What remains.** `UCGate` merges nearly equal blocks in its constructor, unless it has `mux_simp=False`, and the numbers are then gone. Qiskit's multiplexed
rotations and diagonals drop angles under 1e-10.

**Tests.** In `python/tests/test_meant_input.py`: `test_a_state_with_nearly_equal_amplitudes_is_the_one_that_is_prepared`,
`test_an_isometry_or_a_multiplexer_is_right_or_refused` and `test_a_short_step_within_a_controlled_gate_is_kept`.

**Wrong guesses.** I first used a controlled gate's base whatever it held. But `assign_parameters` does not reach the base's definition, so its angles are stale.
And a gate's type and numbers do not always say what it does: `reverse_ops` keeps both. `test_a_reversed_gate_is_its_definition` holds that, for evolution gates too.

## No converter can undo the merge

A `UCGate` of two blocks that are 5e-6 apart has the same pickle, byte for byte, as one of two equal blocks: `test_qiskit_keeps_no_trace_of_the_blocks_that_it_merges`.
So whatever a converter does with one, it does with the other. Refusing every merged gate would turn away the sound one, and Qiskit's own simulators run the merged gate too.
Only replacing Qiskit's constructor would help. That would change the user's other programs, and miss gates that were made before the import.
