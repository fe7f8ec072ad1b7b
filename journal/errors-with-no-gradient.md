# Errors of a job with no gradient

**Decision.** A propagation afresh adds up `L`, the sum of `|x sin θ|` over every term that a gate leaves without a pair. That is the 1-norm of all
that is left out. Later gates are unitary, so it bounds the error of the value in any state. We report `L`, and no estimate.

## The problem

Such a job gave only `dropped`, a 2-norm. After 1,500 turns by 0.001 under a cut-off of 0.002 the value is 0.999 for 0.071, and `dropped` is 0.04.
A sine under 1e-8 adds nothing to it at all. A job with a gradient gets a second, small propagation at each point. Here the propagation is already at the
point and is larger than any probe, so it should count for itself.

## What was tried

`D²` is the sum of `a x²` over the same terms, and `g` is twice the observable's 1-norm over its 2-norm.

**1. `g D`, with `a = |sin θ| min(1, A)`,** where `A` sums `|sin θ|` over the gates with that generator. This was the design. In a prototype, as part of a probe's error, it had missed none of 8,278 wrong
values. It fails on paper. Nine gates `X0 Zj` of angle `s` change `Y0` by `9 s`, and `g D` is `6 s`. `A` would also need a table on each rank, and a growing circuit does not know its later gates.

**2. `min(L, g D)`, with `a = |sin θ|`.** This was built. It missed none of 51,959 wrong numbers in 6,000 drawn jobs on up to 7 qubits, and I took it for safe. The same 3,000 seeds with a gradient
then showed two misses by 3%, both in one job with a rotation under six controls. That rotation is 64 small gates. Its first order is kept, its second is dropped, and all dropped strings count with one sign.
So I drew that kind on purpose: 300 jobs, each at three cut-offs from 3e-6 to 1e-2, against a state vector or the closed form.

| family | wrong values | missed by 2 | its least error over distance | missed by `L` | median `L` over distance |
| --- | --: | --: | --: | --: | --: |
| two rotations with 4 to 9 controls | 142 | 79 | 0.10 | 0 | 4 |
| one among random layers | 172 | 56 | 0.18 | 0 | 5 |
| a spin in the field of 12 to 100 others | 180 | 142 | 0.01 | 0 | 2 |
| an Ising star of 14 | 174 | 46 | 0.22 | 0 | 16 |
| all-to-all Ising on 14 | 168 | 26 | 0.25 | 0 | 34 |

Small random circuits cannot show this: with 7 qubits, too few strings can add up. These are ordinary physics, and Qiskit's controlled gates become just such rotations.

**3. A share of `L`, read from the kept operator.** `M` is its 1-norm, `d` that of its diagonal part, and `n` the observable's. `K` is the chance that two kept strings flip the same qubits, and `p0` and `p1`
are the shares that flip none and one. Each estimate is at least `g D` and at most `L`. The last column is over 13 runs of lattice quenches, kicked Ising circuits and a molecule's shape.

| share of `L` | missed | width over `g D` |
| --- | --: | --: |
| `n / M` | 271 of 836 | |
| `(4 n / M)^4 + 4 max(0, d - n) / M` | 8 of 836 | |
| `16 K` | 3 of 836 | |
| `8 (K + p0)` | 1 of 1,384 | 3 to 7 |
| `8 p0 + 2 p1` | 0 of 1,384 | 3 to 12 |

The last row's constants were chosen on the very sample that it passes. A count over all strings is also diluted by any large, well converged part of the observable. It was computed from written operators, and never built in.

**4. `L` alone.** It needs no constant, and no sample can surprise it. It is also the least code. That is what the product does.

## The price

`L` is far too large wherever the dropped strings do not add up, which is the usual case on a lattice. Distances are from a run at a finer cut-off.

| job | cut-off | terms | distance | `g D` | `L` |
| --- | --: | --: | --: | --: | --: |
| quench of 4 by 4 spins, 10 steps | 1e-3 | 1,140 | 5e-2 | 0.27 | 4.1 |
| | 1e-5 | 70,561 | 1e-3 | 0.02 | 2.2 |
| | 1e-6 | 407,431 | 9e-5 | 0.0045 | 1.2 |
| chain of 30, 20 steps | 1e-5 | 28,570 | 1e-4 | 0.0084 | 0.58 |
| | 1e-8 | 265,743 | 2e-7 | | 0.0044 |
| 127 kicked spins, 20 kicks of 0.3 | 1e-4 | 9,230 | 6e-3 | 0.14 | 26 |

So many answers that are good to three digits read "accuracy unknown". That is a real loss, and we took it because a bar that is 100 times too small is a wrong answer.
Nothing that looks only at the sizes of what was dropped can do better than `L`, since the spin in a field attains it. The estimate is kept [as a patch](../experiments/errors-from-squares/README.md).

## Bounds that know the state

A dropped string adds its size times its expectation in the state that the remaining gates make. `experiments/bounds-that-know-the-state/quench.py` weighs the sizes in three ways, for the 4 by 4 quench:

- *Can count*: 0 if the string flips a qubit that no remaining gate flips, and else 1.
- *Reach*: the product of `min(1, sinh φ)` over the qubits that it flips, where `φ` sums the angles of the remaining gates that flip that qubit. Each must be flipped an odd number of times, so this is a bound if no gate flips two.
- *Worth*: the size of its true expectation, from 40 draws at each gate. No bound that takes strings one by one can beat that.

| steps | cut-off | distance | `L` | can count | reach | worth |
| --: | --: | --: | --: | --: | --: | --: |
| 10 | 1e-3 | 5e-2 | 4.1 | 3.5 | 0.87 | 0.18 |
| 10 | 1e-5 | 1e-3 | 2.3 | 1.8 | 0.20 | 0.02 |
| 10 | 1e-6 | 1e-4 | 1.3 | 0.94 | 0.077 | 0.006 |
| 14 | 1e-5 | 2e-3 | 36 | 30 | 4.2 | 0.21 |
| 20 | 1e-4 | 4e-2 | 622 | 561 | 162 | 4.8 |

The first gains a quarter at most, since one layer of kicks can undo any flip. The reach gains more than I had guessed, 4 to 16 times, and makes the ten steps known. Four steps later they are unknown again.

It is not in the product, because it is not cheap. The sweep finds a term's leak from its mask alone, and would have to walk every key at every stage. The algebra would have to name its flips, and two-qubit flips, as in molecules, need another rule.
It also holds for one state only, so a pool, a written operator and a job that may grow at its start would need `L` beside it. It would be worth that for shallow Ising circuits.

## The cost

A sweep already looks up the product of a stage's cosines by the bytes of a term's mask. A second table, of 32 KiB, gives the share that leaks. Blocks keep each term's mask at its last pair.
Every 16 stages the ranks add up `L`, and stop counting once it is over three quarters of `n`. Scaling each stage's lost squares would have cost nothing, but they are 0 for tiny sines.

CPU seconds at P = 1, three runs in turn, without link-time optimisation, on a shared machine at a load of 32 to 41. Values and counts have the same bits in all three columns.

| job | `30f970d` | `"errors": false` | with errors | MiB |
| --- | --- | --- | --- | --- |
| `ising-10m` | 8.7, 9.1, 8.7 | 9.1, 9.9, 8.0 | 10.9, 11.7, 9.5 | 78.2, 78.3, 78.4 |
| the chain at 1e-8 | 0.52, 0.36, 0.43 | 0.47, 0.38, 0.49 | 0.44, 0.44, 0.49 | 13.2, 13.4, 13.4 |
| 3 by 4 spins at 1e-9 | 3.5, 3.7, 4.0 | 3.6, 3.8, 3.7 | 3.8, 4.3, 4.6 | 94.1, 94.3, 94.3 |

`ising-10m` should stop counting early, so its 19% was a surprise. Run side by side instead, it took 9.4, 10.4 and 8.7 s with errors, and 9.3, 8.9 and 8.4 s without. The load hides whether a few percent are real.
