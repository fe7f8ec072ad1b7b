# Overlaps, OTOCs, product states and weights

**Decision.** Each is a sum over a rank's own terms, at every stop and at the end, in one more reduction. What it asks about stays in the payload, and is read in pieces.
Errors come from a bound on the 2-norm of what was dropped.

## The problem

A correlator took a written operator, a script to unpack it, and a job for each time. A series that ran out of memory at its last step gave nothing at all.

## How each is read

| readout | a pass over the terms serves | for each term |
| --- | --- | --- |
| overlaps | one string for every 16 terms, and at least 64 KiB of them | one hash, and mostly an empty bucket |
| OTOCs | 128 | the XOR of a mask for each of its bits, and an addition for each string that it anticommutes with |
| states | 8, side by side in vectors | a product for each factor |
| weights | all | a count of bits |

Under `max_length` keys are Majorana strings. They are respelt as Pauli strings a batch at a time, so each readout exists once.

The first overlaps made a pass for each piece. That costs 16 term visits for each string, on every rank and whatever P is: 300,000 strings at 21 stops added 2.8 s at P = 1 and 6.2 s at P = 16, on crowded cores.
Now a rank first sets one bit in 16 for its terms, and keeps only the strings that hit one. That leaves about a sixteenth of the passes. The same job then added 0.5 s and 1.6 s, in one run each. The cores were less crowded too, by a factor of 1.4 to 2.5.

The first version also kept a reading at every stop of every series, so as to log it. That charged 512 bytes a stop to jobs with no readout, and is gone.

## Errors

A state's error is the value's: the sum `L` of the dropped sizes holds in any state. The others need only the 2-norm `δ` of the coefficients' errors.

- `dropped` itself is no bound. After 1,500 turns by 0.001 it is 0.04, and the operator is off by over 1.
- `L` is one, and says nothing on a lattice.
- Each gate drops a vector, and later gates do not lengthen it, but for negative rates. Over G gates those lengths add up to at most `sqrt(G) dropped`. The 1,500 turns attain that.

We take the less of the last two. The turning `Σ (1 + |θ|)` stands for G, since commits hold it already. A sine under 1e-8 is lost in `dropped`, so each gate is allowed 4ε of the squared norm.

Ten steps on 3 by 4 spins, against the untruncated run:

| cut-off | terms | worst OTOC is off by | its error | the overlap is off by | its error | the value's error |
| --: | --: | --: | --: | --: | --: | --: |
| 1e-4 | 198,963 | 0.017 | 4.0 | 4e-4 | 1.06 | 1.3 |
| 1e-5 | 1,134,461 | 0.0012 | 1.8 | 2e-5 | 0.27 | 1.3 |
| 1e-6 | 2,901,255 | 3e-5 | 0.25 | 9e-7 | 0.041 | 1.3 |
| 1e-8 | 4,167,824 | 9e-8 | 0.0023 | 1e-8 | 0.00037 | 0.079 |

So the bound is up to 200 times narrower than `L`, and still thousands of times too wide. Adding the roots stage by stage would be narrower, at a reduction for each stage. That was not tried.
No number of 240 drawn jobs was off by more than its error, against density matrices. They have noise of either sign, blocks, both limits and four cut-offs.

## Speed

`benchmarks/readouts.py`, on 4 cores of their own, with commits and without link-time optimisation. The machine's other cores were crowded, at a load of about 150 to 180.
Seconds from launch to exit, for ten steps of a quench with a readout at each, three runs in turn. Overlaps and OTOCs are of every site.

| | 5 by 5 at 1e-3, 31,261 terms | 7 by 7 at 1e-4, 1,068,775 terms |
| --- | --- | --- |
| values alone | 0.053, 0.063, 0.058 | 0.205, 0.208, 0.199 |
| overlaps | 0.055, 0.061, 0.060 | 0.211, 0.264, 0.224 |
| OTOCs | 0.055, 0.061, 0.057 | 0.224, 0.251, 0.243 |
| 8 states | 0.050, 0.071, 0.075 | 0.227, 0.265, 0.230 |
| weights | 0.055, 0.056, 0.059 | 0.225, 0.218, 0.205 |
| OTOCs without errors | 0.063, 0.059, 0.053 | 0.251, 0.236, 0.223 |
| the same from Python | 0.082, 0.090, 0.074 | 0.325, 0.278, 0.317 |
| pauli-prop 0.2.1 and numpy | 0.82, 0.82, 0.70 | 16.4, in one run |

The two truncate differently, and neither has converged here: the larger job's OTOCs add up to 13.1, and to 14.8 in pauli-prop. On 3 by 4 spins at 1e-4, ours are off by 0.017 and its by 0.049.
At first its OTOCs were off by 0.5 at any cut-off. Fed its own result, it returns some strings twice, which spoils squares and no value. The benchmark merges them.

With all four readouts of 127 sites at 20 steps, the worst process of `ising-1m` took 0.1 MiB more at P = 1, 4 and 16. It ran in exactly what `plan` asked for at P = 4.

## The Estimator

A launch costs about 80 ms, so a job for each value cannot give 80 values in half a second. A job for each observable would serve one broadcast PUB, but not a loop over circuits.
So a job that serves takes a line with another observable and circuit. Its ranks swap that in, propagate, and keep nothing, so no answer depends on an earlier one and none needs a commit.

| 80 values, with the launch | 8 spins, 3 steps | 16 spins, 7 steps |
| --- | --- | --- |
| one PUB | 0.20, 0.19, 0.22 | 0.34, 0.49, 0.40 |
| 80 PUBs | 0.35, 0.38, 0.32 | 0.65, 0.75, 0.53 |
| 80 calls | 0.38, 0.35, 0.46 | 0.71, 0.89, 0.58 |
| pauli-prop | 1.6, 1.4, 1.5 | 9.8, 7.9, 9.0 |

80 PUBs first took 0.61 and 0.69 s. Much of that was Qiskit simplifying observables of one string, which is now skipped.
Qiskit's coercion of a PUB drops coefficients under 1e-8, so it is shown only the observables' shape.
