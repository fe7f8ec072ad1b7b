# Absorbing quarter turns

A fixed `rzz(-π/2)` empties each term that it moves, and a build keeps the emptied ones. The same circuit written with CZ and S
gates is absorbed. Jobs with `min_coefficient` must keep monoprop's counts, so the solver cannot absorb such rotations unasked.

The first plan was for the Qiskit converter to write them as named gates. These runs are of the `ising` circuit with fixed
couplings, in both spellings, on 2 processes with `--no-commit`. Times are CPU seconds of single runs of a test build, on a busy machine.

| job | as rotations | as Clifford gates |
| --- | --- | --- |
| gradient, cut off at 1e-3 | 592,767 terms, 1.6 s | 264,876 terms, 1.1 s |
| gradient, cut off at 4e-4 | 3,780,274 terms, 95 MiB, 8.1 s | 1,611,580 terms, 56 MiB, 5.8 s |
| gradient, at 1e-4 with `max_weight` 8 | value 0.2613 | value 0.2520, since weights are in another frame |
| no gradient, at 4e-4 | 34 MiB, 3.9 s | 45 MiB, 5.3 s |
| the same, grown in 20 steps | 4.8 s | 42.6 s, since each step starts again |
| `values_of_last` | works | refused |

So it pays only for a job with a gradient and no limit on strings. The converter cannot know which it is making: the manual itself
adds `"gradient": false` to its result afterwards. It therefore leaves the rotations, and sets `"absorb": true`. The reader
decides once it has all fields, and other jobs stay as they were, fingerprints included. With the field, the terms, pairs and
values of the first two rows are exactly those of the named gates. Job files gain the same choice.
