# Matrix gates under a limit on weight gave zero

**Found by** a model that wrote none of the code, trying what users of other simulators have reported.

**How it showed.** A chain of ten qubits had its Trotter step as two-qubit matrices, with `max_weight=4`. The value was 2e-15 for 0.807. The same gates as rotations gave 0.807.

**Cause.** The converter took Qiskit's circuit for each matrix, which has three `cx` and large angles, however little the matrix does. A job absorbs named gates and counts weight in the frame that they leave.
Three `cx` do not cancel, so the frames piled up, and every string was heavy.

**Siblings.** Of 87 gates near the identity, 40 were wrong in the first order, for three reasons:

- *A frame is left.* Matrices, also as OpenQASM exports them, `ch`, `rccx`, `UCGate` and state preparations. So too a rotation by π/2 within a definition, as in `cp(π)`, which became an `s` between `cx` gates.
- *Large rotations undo each other.* A control of `xx_plus_yy` controlled its inner Clifford gates too, and Qiskit's circuit for a controlled `rxx` has Toffoli gates. A string at the limit was lost halfway.
- *Changes of basis break parity.* Under `max_length`, a rotation about one X is a long Majorana string, even if the matrix conserves particles.

The job file's named gates are not expanded. `absorb` expands quarter turns, but only without a limit.

**Fix.** `_qiskit_matrices.py` writes a matrix as rotations. A gate on two qubits is a rotation in six dimensions, whose 15 planes are the 15 Pauli strings, so Givens's QR decomposition gives at most 15 rotations, exactly.
It never mixes blocks, so a matrix that conserves parity gets only even strings. Entries are taken largest first, or a Hadamard on one qubit would make the small angles large. On three to five qubits,
passes over the logarithm's strings converge if the matrix is near the identity. They replace the two passes that corrected Qiskit's rounding.

`_qiskit_frames.py` holds every other expansion to one rule: its named gates must keep all weights. If they do not, the rotations are moved before them, and what is left becomes quarter turns, which a job with a limit does not absorb.
An expansion that already keeps the rule stays as it was, so most converted jobs are the same.

**Numbers.** The report's chain gives 0.808. These are root mean square errors over 12 random brick circuits on 12 qubits, propagated afresh:

| matrices | `max_weight=4`, before | after | `min_coefficient=3e-3`, before | after |
| --- | --: | --: | --: | --: |
| `exp(0.15 i H)` | 0.85 | 0.0012 | 0.016 | 0.017 |
| `exp(0.4 i H)` | 0.29 | 0.037 | 0.038 | 0.047 |
| Haar | 0.22 | 0.057 | 0.032 | 0.037 |

One build with the small matrices, at a cut-off of 1e-3, took 639 terms for an error of 0.0009, against 2,592 for 0.005. One with Haar matrices was worse: 0.024 against 0.003, at about equal terms.

**Cost.** A near-identity matrix on three qubits takes 240 rotations, most of them tiny, where it took 80. Converting takes 2 ms for a two-qubit matrix (1 before), 2.5 ms for a `ccx` (0.2), and 1 s for five qubits (0.12).

**Options that were not built.**

- *The Cartan form,* local gates around XX, YY and ZZ, has only three rotations of both qubits. But its local gates are large near the identity, and break parity.
- *A block for each gate* would keep what passes the limit halfway. It takes only commuting rotations, keeps strings over the limit, and changes what `values_of_last` counts.
- *Treating a user's own gate as Qiskit's.* Its `cx` may cancel one outside it, and an ansatz would differ from its flattened form. So only its matrix can replace it, if that shows that most of it is undone.

**Wrong guess.** The passes first failed on three of 2,800 random gates. I took that for slow convergence. The remainder was not unitary, by 1e-10, so no pass could end it. It is now made unitary first.

**What remains.** Truncation acts between a gate's rotations, as the manual says. A transpiled circuit's `cx` gates are its own.

**Tests.** `python/tests/test_weight_limits.py`. `test_a_small_gate_keeps_what_its_matrix_keeps` holds each gate against its matrix with truncation after it. It and both chains failed without the fix,
as does `test_no_gate_leaves_a_frame_in_which_strings_are_heavier`.

## A second model's check

It held 52 gates on fermions under `max_length`, and 16 chains of matrices under a limit, against state vectors. It also compared 2,184 drawn gates, with controls, inverses and trips through OpenQASM, with their matrices. None of those was wrong or refused.
It found three more wrong values and a slowdown:

| case | before | after | cause and fix |
| --- | --- | --- | --- |
| a matrix on six qubits, near the identity | 0 for -0.998 | right to 1e-9 | Passes were tried only up to five qubits. They take about three times the rotations of Qiskit's circuit at any size, so that limit is gone. |
| `exp(-iHt)` on three or four qubits, further from the identity | 0 for 0.903 | exact for free fermions | It fell back on Qiskit's circuit. Now a root of it is converted and repeated, if the logarithm has at most half of all strings. |
| a Heisenberg bond near a swap, under `max_length=4` | 0.20, where its rotations give 0.60 | 0.60 | The named `swap` keeps weights, but leaves a frame in which Majorana strings are long. A matrix that conserves parity now takes one only if that is all it does. |
| 100 uses of one gate on five qubits | 1.75 s to convert, and 0.02 s in `6feeafd2` | 0.03 s | Each use was held against its matrix. The verdict is now cached. 500 `ccx` take 0.37 s, against 1.73 s, and 0.11 s in `6feeafd2`. |

Roots take up to three times the rotations. A bond near a swap now loses, under `max_weight`, what its own three rotations would: 1.7e-2 in place of 2.5e-2 at one angle, and 5.5e-3 in place of 3.2e-4 at another.
A dense matrix that is far from the identity still gets Qiskit's circuit, since it spreads every string in any form.

The tests are `test_a_large_or_wide_matrix_of_free_fermions_keeps_every_length` and `test_a_matrix_near_a_swap_*`. All four cases failed without the fixes.
