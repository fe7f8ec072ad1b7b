# A random owner hash for `pauli`, not a fitted one

## The problem

With a linear hash, a layer whose generator hashes to 0 stays inside each rank and sends nothing. At large P the time
is the number of messages, so it is tempting to make the hash 0 on as many generators as possible. But each generator
given up is a direction in which keys no longer spread, and the fullest rank sets the memory that users pay for.

## What was tried

[`experiments/fitted-hash`](../experiments/fitted-hash) starts from the random hash and makes it 0 on the diagonal
generators, or on a random share of all of them. All runs used `--no-commit` on one 32-core virtual machine that had
other work. Times at P = 16 are medians of three runs taken in turn, and the rest are single runs. Every answer was
right.

`ising-10m`:

| hash is 0 on | fullest rank / mean, terms, at P = 16, 512, 4,096 | the same for pairs | messages at 16 | build, evaluation at 16 | at 512 |
| --- | --- | --- | --: | --- | --- |
| nothing | 1.002, 1.02, 1.07 | 1.001, 1.03, 1.11 | 12,054 | 1.61 s, 0.29 s | 7.4 s, 1.9 s |
| diagonal gates | 1.005, 1.22, 2.22 | 1.009, 1.31, 3.11 | 5,619 | 1.38 s, 0.27 s | 3.5 s, 1.0 s |
| half | 1.004, 1.19, 2.23 | 1.019, 1.34, 3.36 | 5,415 | 1.37 s, 0.28 s | 3.7 s, 1.0 s |
| three quarters | not taken; the worst rank held 79 MiB at 16, against 66 | | 2,970 | 1.59 s, 0.27 s | |

Other shapes at P = 16, with the worst rank's peak:

| hash is 0 on | 11 x 11 lattice, 5 million terms | long strings, 4,000 generators on 40 qubits |
| --- | --- | --- |
| nothing | 0.93 s, 0.13 s, 37 MiB | 1.13 s, 0.04 s, 29 MiB |
| diagonal gates | 0.80 s, 0.12 s, 38 MiB | there are none |
| half | 0.89 s, 0.13 s, 47 MiB | 5.4 s, 0.08 s, 372 MiB: one rank owns everything |
| three quarters | 2.2 s, 0.37 s, 175 MiB | the same |

## The choice

The random hash. Fitting halves the time exactly where it doubles the worst rank's memory, and memory comes first.
Where it is harmless, at small P, it gains about a tenth.

The hash is redrawn until its leading bits have full rank on the generators and the differences of the observable's
entries. A test puts 32 keys from a five-dimensional span on 32 ranks, one each.

## Wrong guesses

- That a random half of the generators would spread better than the diagonal ones, since it treats both axes alike.
  The two came out the same.
- That fitting would at worst be uneven. With more generators than key bits, half of them span everything, and the
  hash is 0 on every key. Any fitted hash needs a check of its rank, and then a pilot to judge its balance.

## Left open

Between P = 32 and 256 or so, a fitted hash that a pilot has shown to be even would save messages for little memory.
The owner hash would then depend on P, which carrying a job on at another P would have to allow for.
[A later trial](staged-or-fitted-build.md) fitted only the bits that choose the machine.
