# The slopes of small angles

## The problem

A gate with a sine under 1e-6 was built as if its parameter were 0.1 larger. Just above that, a gate made no pair and had no slope: 0 at
θ = 1e-5, for a true 1. `minimize` then returned the Hartree-Fock energy as converged. Just below it, every parameter that symmetry holds at 0
was a large angle, and LiH at its minimum had 211,000 terms where its coefficients ask for 14,000.

## What a term must carry

A small gate must pair a term as if its sine were the floor. The new term has a coefficient of about 0, so something else must ask for its
further pairs. `experiments/slope-rules/compare.py` has each candidate, in numpy. The figures are the worst slope's error against a state
vector, in units of `min_coefficient`, from zeros and with a floor of 0.03. One path is then worth 33.

| the second number | `drift` | terms | `deep` | 1,500 random circuits, in paths: 99%, worst |
| --- | --: | --: | --: | --: |
| none: only the gate's own pairs | 140,000 | 212 | 20,700 | |
| the largest path | 23,200 | 230 | 9 | 1.0, 1.9 |
| the root of the paths' squares | 23,900 | 242 | 15 | 1.0, 1.9 |
| the sum of their sizes | 152 | 999 | 18 | 1.0, 1.9 |
| their signed sum, with weights from 1 to 2 | 163 | 766 | 18 | 5.2, 82 |
| the same, with weights of either sign | 1,250 | 692 | 17 | |
| the same, refusing a gain that would cancel it | 183 | 766 | 18 | 1.5, 53 |
| **the largest path, and the signed sum with weights from 0.5 to 1** | 417 | 686 | 12 | 1.0, 1.9 |
| the old shift | 23, and 140,000 at 1e-4 | 3,238 | 16, and 52,000 | |

`drift` is a control problem: pulses that start at 0, between 100 Trotter steps of 0.02. The plan had been one magnitude, and the largest
path is the obvious one. It fails there, by 0.23 in a slope, because a short step's effect is the sum of many equal paths. The signed
sum follows that, being a directional derivative. But two parameters can cancel in it by chance, which is its tail. The sum of sizes is
a true bound and looks best here. It grows by up to √2 at each gate, though, so in a deep circuit that scrambles, the cut-off would stop nothing.
That was argued and not measured, since these circuits are too narrow to show it.

So a term carries two numbers. The largest path gives a promise that can be stated, and the sum covers the common case in which that promise
is weak. They cost 16 bytes for each live term, from the first small gate on. Two small gates among 400 take `scrambling` from 43 MiB to 59.

## The default floor

The first guess was a constant. None fits:

| floor | LiH at its minimum, cut-off 1e-6: terms | H6, cut-off 1e-4: energies reached | `chemistry`, large and small: millions of terms |
| --- | --: | --- | --- |
| 0 | 14,000 | | 3.1, 0.19 |
| 0.01 | 129,000 | -3.2314 to -3.2329 | |
| 0.1 | 202,000 | -3.2351 | |
| `1000 min_coefficient / c` | 39,000 | -3.2351 | 25.5, 3.1 |
| **`2 sqrt(min_coefficient / c)`** | 57,000 | -3.2342 to -3.2345 | 3.2, 2.8 |

A slope `s` is worth about `s² / 2c` to an optimiser, and its angle will end near `s / c`. With the root, the floor drops just those slopes whose
gain is under the cut-off, and whose pairs the plain rule would not keep at the minimum either. The linear rule has better numbers on the molecules, but
makes a job with ordinary small angles eight times as large.

The root was first held under 0.1. At a cut-off of 1e-3 that made sines of 0.024 and 0.048 small, and so changed the counts and the gradient of
`random-25k`, a job with nothing unusual about it. It is now held under 0.02, which is what the root gives at 1e-4. That also spares the small `chemistry`
shape its 15 times more terms. But with 0.02 alone, `minimize` on a ring with a cut-off of 3e-3 ended 0.0217 from the true value, where its test allows 0.02.
So a very coarse cut-off takes ten times itself, which keeps a missing path under a tenth of `c`. No test's limit was changed. H6 at 1e-4 was measured with
the earlier default of 0.046. Both choices were [checked later](bugs/N5-tuned-defaults-and-a-stale-trial.md) on other jobs.

"Only first-order pairs" was expected to bring LiH back to about 14,000 terms. It cannot. At a minimum the other angles are not 0, and a
parameter that is 0 has its slope from their products too. What the floor adds there buys nothing, since slopes are off by 2.4e-3 either way: the error is that
of the gates just above the floor. The floor is for starts.

## `minimize`

SciPy's `ftol` is relative to the value, constant included, and its `gtol` and its first step are absolute. It now sees the change from the
current point, over the largest coefficient. That was not enough. On a 4-qubit chain, rounding then decided whether the search left a plateau 1e-3 above
the minimum. Seven choices of units and constant, from each of three starts:

| L-BFGS-B's memory | the last search ends at, in tolerances | starts whose seven energies agree | evaluations |
| --: | --: | --: | --: |
| 10 | 1e-3 | 2 | 300 |
| 10 | 1e-7 | 2 | 1,050 |
| 50 | 1e-3 | 2 | 300 |
| **50** | **1e-7** | 3 | 510 |

A build at zeros was feared to be too linear to steer by. It has all the cosines, so it overshoots and no more: on LiH it promises -7.890, and
the step gives -7.879 of the final -7.882.

The floor does nothing for a cosine of 0, or for large angles that undo each other, and the `ising` jobs must keep their counts. So convergence
is confirmed from a build a little to one side, which also gets off a maximum. That build first had the default floor, which was wrong: ten weak terms of 0.004
beside one of 1 had no slope from zeros at a cut-off of 1e-4, and 0.04 was left behind. It has a floor of 0.1, which also takes H6 at that cut-off
to -3.2350 (the table above is from before). It costs one build, or two. A step that is taken back no longer costs one,
since the rejected build serves as the model, tilted to the slopes of the current point.

## Old folders

The floor is in a build's digest only if some gate is small, so other builds keep their names. A build of `752b25e` that has all its pairs
is renamed and used as it is, since its counts and its finished evaluations belong together. One that was still making pairs starts again.

## Afresh, the value is not rounded

The build rounds a coefficient to 0 under 9e-16 of the cut-off, so that a Clifford angle frees its term. Afresh, that coefficient may be the answer.

| | `ising-10m`, MiB on one rank | 100 steps at other angles: seconds |
| --- | --: | --: |
| rounding | 142 | 1.1 |
| none | 439 | |
| none, and quarter turns are exact | 142 | 3.1 |

That last rule was tried first. A long evolution paid for it, since a term that had decayed stayed until it underflowed. Rounding against the
observable's smallest coefficient would cost nothing, but would still turn a value that decays by cosines into 0.

So **before each stage, faded terms are rounded unless they are worth something**. A term has faded under 9e-16 of the cut-off or of the observable's
largest coefficient, whichever is less. It can then ask for no pair, and adds less than rounding to one that its partner asks for. Few terms have a
worth, so the sweeps are as short as with rounding. These are CPU seconds on one rank, the best of three, for `ising-200k`'s circuit repeated, with a cut-off of 2e-4:

| steps and angles | rounding | none | only terms of no worth |
| --- | --: | --: | --: |
| 100, at 0.3 and 0.9 | 1.05 to 1.19 | 1.61 | 1.11 |
| 400, at 0.5 and 0.9 | 2.66 to 2.89 | 10.4 | 2.78 |

`dropped` is a difference of two sums of squares, so a constant of 1e6 hid all that was under 0.01. The constant is now left out of both.
