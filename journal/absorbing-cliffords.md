# Where Clifford gates go, and what a fermion's key is

## The problem

A compiler writes a ZZ rotation as CX, RZ, CX. With each CX spelt as rotations, `ising-1m` had 3.8 times the terms and
another value, since the cut-offs were applied to strings in the middle of a CX. Fermions had the like: a cut-off on Pauli
weight needed 18 million terms on a 3 x 3 Hubbard quench, where one on Majorana length needs about 21,000.

## Clifford gates

| option | for | against |
| --- | --- | --- |
| a stage that renames every key | weights are those of the circuit as written | every term moves to a new home at each layer, and CX, RZ, CX still truncates in the middle |
| move them to the start of the circuit | weights are counted beside the observable | the state becomes a stabiliser state, so a term's worth takes a reduction by its generators, and "diagonal strings are kept" does too |
| **move them to the end, into the observable** | the state stays a basis state, and the ranks see only rotations | weights are in the frame of the initial state |

Only the third was built. The launcher keeps the images of X and Z for the qubits whose frame is not the identity, so a CX
pair leaves nothing behind. The CX form of `ising-1m` now gives the ranks the same bytes as the plain one, which a test holds.

The reference writes each gate as quarter turns, and pushes every string back through them one at a time. It shares only the
names with the solver's table, and both are held against Qiskit.

The initial state could have been X gates, absorbed like the rest. That flips signs in the operator that is written out, so
it is a mask in the worth of a term.

A short file can now mean strings on every qubit, so the reader counts the factors that it writes, and stops at 2^27.

Qiskit's transpiler writes Clifford gates as `rz(π/2)`, so those are absorbed too. A fixed `rzz(π/2)` is not: it is the
physics of a kicked Ising model, and absorbing it would change what `max_weight` means there.

## Fermions

Under Jordan-Wigner a Majorana string is a Pauli string, so a second weight would have been enough. But a hop across a 6 x 6
lattice has a tail of 11 Z factors, and keys are packed by their bytes that are not 0. So the job and the reference hold Pauli
strings, and the solver maps them back to a bit for each Majorana, with a sign rule of its own. Two different algebras then
check each other on every random job with `max_length`, odd lengths included. Pauli keys with the second weight were not timed.

Term counts, values, gradients and the operator equal monoprop's on the 3 x 3 quench, to 1e-11.
