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

## Speed: a miss

The aim was three times monoprop's speed on 16 cores at 10 million terms. On 8 cores, at 12.5 million terms of a 6 x 6 quench,
a gradient is 6.8 times as fast, but the build runs at 0.69 of its speed and a value alone at 0.54. Sixteen were not timed.

The angles are small and every term stays alive, so few are large enough to ask. A trace at 0.7 million terms had 91 tries at
a stage. In the hops of its last steps, 2 to 3% of the terms that a stage acted on asked. Yet each try sweeps all live terms, most
send one to five times as many as they pair, and about one in five is given up. The profile is flat: 17% in the sweep, 13% in
blocks, 11% waiting, 7% in sending.

| tried | result |
| --- | --- |
| bit counts in the sign rule without an array's `map`, which was not inlined | signs fell from 5.1% to 2.5%. Kept, after the figures above |
| classes of at most 256, 1,024, 5,120 or 32,768 terms | 158, 157, 128 and 113 s of processor time, on a loaded host. Shorter stages do not help, and the last is within the noise |

What is left is to spare terms that cannot ask both the sweep and the journey, which is a change to the stages themselves.
