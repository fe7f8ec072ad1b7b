# `minimize` converged on a nearly flat saddle

**Found by** a model that did not write the optimiser, running the scripts of faults that earlier releases had fixed.

**How it showed.** A script that minimises one four-qubit job in five units passed on `94b79f1`, and failed after the [fix for saddles](W1-minimize-converged-at-saddles-and-on-slopes.md).
With a unit of 1e-6 it ended at -4.757548 and said that it had converged. The other units reached -4.758669. The bug was old: that fix had only moved the luck.

**Cause.** Rounding decides which valley the walk takes. One leads to a ridge of nearly equal values, with four curvatures under 1e-5 in size. From most of it a
curved valley leads down, by 1e-7 in the first 0.4 radians and by 1e-3 in two. The searches that confirm a minimum gave up on it for three reasons. A step had to gain
1e-12, and a thousandth of what the search had gained. And the first gains are smaller than the rounding of the values, above all beside a large constant.

**Fix.** Those searches now end at 1e-18 of the largest coefficient. Until a gain counts, the thousandth is of truncation's noise if that is less, so a job with no noise
is searched to the end. Where the two ends' slopes give a change that agrees with the values within rounding, the line search takes that.

**Cost.** Evaluations, of whole runs: `heisenberg` 553 to 579, `lih-coarse` 143 to 150, and none on LiH, `lih-frozen`, `h2-631g` and `ising`. At this job's true minimum the four searches take
304 for 223, and leaving the saddle takes about 1,000. A job with no cut-off and more parameters than it needs took 2,481 for 1,184.

**What failed.** At first every gain under the tolerance was followed to its end. A model that attacked the fix found that a tolerance of 1e-2 then took six times the replays for the same answer.
Now only gains under 1e-5 of the largest coefficient are. `test_gains_under_a_loose_tolerance_are_not_followed_to_their_end` shows it.

**Tests.** `test_it_leaves_a_flat_saddle_in_any_units` starts on the saddle, and all three cases end there without the fix. In 120 units from 1 to 2, BFGS on a state vector, started a quarter of a radian away,
got lower than 14 of the converged results before, and than one now. That one is a local minimum: 30 more such searches, 20 of them from nearer, all came back to it.
Units can still lead to different local minima, as in 2 of the 120.

**Wrong guesses.** The first was a threshold that depends on units, but a unit of 2^-20 ends where 1 does. These were tried on 20 or 33 points where the walk had ended on the ridge:

| search | leaves | with a constant of -22,000 |
| --- | --: | --: |
| again from a radian further along the ridge, in three ways | 0 of 20 | 0 of 20 |
| down to gains of 1e-14, by values | 13 of 20 | 2 of 20 |
| the same, by slopes | 22 of 33 | 22 of 33 |
| down to 1e-18, by slopes | 28 of 33 | 28 of 33 |

The last five are true local minima, with no negative curvature, from which BFGS finds nothing either.
