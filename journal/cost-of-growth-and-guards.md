# What the fixes after `6feeafd2` cost a job without faults

They put a growth into each replayed point, a guard byte into each data file, and new rules into the leader. This holds `191563d8` against `6feeafd2`: release builds on an idle machine,
`hashferry solve JOB -n 16 --json`, three runs of each in turn. The three circuits with many angles were drawn from a seed that nobody had used. The second point lies within 0.01 of the build's.

Seconds, with default errors, and so with growth:

| job | build, before | after | second evaluation, before | after |
| --- | --- | --- | --- | --- |
| `ising-91m` | 20.0, 18.9, 19.0 | 19.6, 19.1, 19.8 | 0.84, 0.77, 0.75 | 0.80, 0.79, 0.75 |
| a lattice with an angle for each gate | 5.13, 4.98, 4.97 | 5.11, 5.21, 4.98 | 1.58, 1.45, 1.48 | 1.57, 1.61, 1.45 |
| long range, with a quiet stretch | 3.29, 3.21, 3.16 | 3.15, 3.09, 3.15 | 1.65, 1.60, 1.50 | 1.62, 1.42, 1.58 |
| heavy fermionic strings | 0.88, 0.88, 0.88 | 0.91, 0.88, 0.86 | 0.35, 0.35, 0.35 | 0.35, 0.34, 0.31 |

With `"errors": false`:

| job | build, before | after | second evaluation, before | after |
| --- | --- | --- | --- | --- |
| `ising-91m` | 22.7, 19.1, 18.8 | 19.6, 19.3, 19.7 | 0.79, 0.66, 0.79 | 0.82, 0.69, 0.72 |
| the lattice | 5.19, 4.98, 5.06 | 5.18, 5.03, 5.17 | 1.56, 1.43, 1.30 | 1.47, 1.50, 1.56 |
| long range | 3.18, 3.15, 3.27 | 3.20, 3.26, 2.87 | 1.66, 1.47, 1.57 | 1.63, 1.67, 1.63 |
| fermionic | 0.89, 0.91, 0.87 | 0.88, 0.90, 0.89 | 0.38, 0.33, 0.33 | 0.34, 0.34, 0.34 |

All ranges overlap, so a cost of a few percent would not show. The worst rank grew by 0.2 MiB of 219 at most, and the value at the second point kept its bits in every run.
A first form of growth had made gradients 4 to 12% slower, through a choice within the forward loop. This commit has its fix.
