# Slopes where terms cancel

A term asks for pairs by its coefficient. Where that passes through 0, its derivative does not, and the slope lacks all that follows from the term, under any cut-off above 0.
Testers found four ways to get there, all usual starts of a search: a cosine of 0, a block and its inverse, equal couplings, and a mirror circuit with no noise.

## The ways that were tried

An earlier study had found that [pairs for every gate](../experiments/slopes-of-every-gate/README.md) and a build beside the point each mend only half of the bad runs. So I expected to need both.
[A model](../experiments/slopes-where-terms-cancel/README.md) tried them alone and together, on 50 circuits of six qubits from five families. The seed, 2, was not the one that the choice was made on.
Each cell has the circuits in which a slope is off by over 0.05, the median of the worst slope's error, and the median pairs as a multiple of today's.

| the pairs are those of a build | cut-off 1e-3 | 1e-4 | 1e-6 |
| --- | --- | --- | --- |
| at the point | 33, 0.2, 1 | 32, 0.2, 1 | 31, 0.2, 1 |
| at the point, 100 times finer | 32, 0.2, 1 | 31, 0.2, 1 | 31, 0.2, 1 |
| **0.05 beside it** | 21, 0.03, 1.1 | 2, 0.004, 1.8 | 0, 1e-16, 2.2 |
| 0.15 beside it | 20, 0.03, 1.1 | 6, 0.003, 1.7 | 0, 6e-17, 2.7 |
| 0.3 beside it | 25, 0.05, 1.1 | 15, 0.005, 1.6 | 2, 1e-16, 3.2 |
| 0.05 beside it, 4 times finer | 7, 0.007, 1.7 | 0, 6e-4, 1.9 | 0, 4e-17, 2.5 |
| at the point and 0.15 beside it, united | 14, 0.01, 1.2 | 3, 0.001, 1.8 | 0, 6e-17, 2.7 |
| in which every gate feeds the largest path, with a weight of 0.02 | 24, 0.05, 1.1 | 0, 0.007, 1.4 | 0, 1e-16, 1.9 |
| the same with a weight of 1 | 0, 0.001, 1.6 | 0, 2e-16, 1.9 | 0, 3e-17, 1.9 |
| the same with 0.02, and 0.05 beside | 16, 0.03, 1.1 | 0, 0.002, 1.8 | 0, 4e-17, 3.5 |
| the same with 0.3, and 0.05 beside | 2, 0.008, 1.7 | 0, 2e-16, 2.4 | 0, 0, 4.6 |
| *for comparison: at an ordinary point nearby* | 13, 0.02, 1 | 0, 0.002, 1 | 0, 2e-16, 1 |

My guess was wrong. The half that stays bad is ordinary truncation at coarse cut-offs, as the last row shows. Either way alone makes the error fall with the cut-off, to within about twice that at an ordinary point. Together they gain another factor of two.
A weight of 1 is the best for its pairs, but needs 16 more bytes in every row and new tables in the build's inner loop. A build beside the point needs no change in the engine, and takes no more pairs at ordinary points.

## What the product does

**`Objective` and `minimize` take their slopes from a build beside the point.** An `Objective` always builds there. Building at the point first and asking the probe would cost two builds wherever the probe is too small, as in any large job.
A parameter moves by at most a quarter of itself, since small angles would otherwise take far more terms, and the slope floor sees to those at 0. The moves' sizes follow the golden section. Random ones had left two equal couplings nearly equal, and so had the section over all parameters, where it now runs over those with the same qubits.
A start at quarter turns can take nine times the memory beside it. If that does not fit, the `Objective` builds at the point and warns.

On 33 drawn circuits of 4 to 12 qubits, of which 27 are from families that start where terms cancel, with 60 calls of L-BFGS-B each:

| `Objective` | cut-off | worst slope's error at the start | off by over 0.02 in silence | builds | seconds |
| --- | --- | --: | --: | --: | --: |
| 0.3.0 | 1e-4 | 1.9 | 17 | 264 | 31 |
| now | | 0.15 | 0 | 415 | 53 |
| 0.3.0 | 1e-6 | 1.9 | 15 | 398 | 113 |
| now | | 0.0021 | 0 | 665 | 129 |

The searches take other paths, so the last two columns are rough.

**A plain job keeps its gradient.** Its definition fixes the pairs, and makes the gradient the exact derivative over those. Every way that works has other pairs. Taking only the gradient from a second build would keep the counts and the value, but
would double the time, and the named `ising` jobs' known answers have the slope 0. So this stays [a known wrong answer](../tests/known_bugs/README.md), which is no longer given in silence:

- At the build's own point, the probe's gap to a slope had to pass 2% of the 1-norm for each unit of depth. It now has to pass only what the cut-off explains, as at any other point.
- A probe can be too small to see the gap, and still not so small that the accuracy is `unknown`. One left a slope off by 0.42 as `estimated`, with an error of 3.5. Calling every such error unknown would have warned in ordinary jobs that are silent today.
  So the build's angles are searched for a coincidence, and only then must the probe show the slopes right. That takes one pass over the gates, and 32 KiB.

Of 240 runs from ten families with cancelling starts, these two left three silent that were off by over 0.02, all at cut-offs of 1e-3 and 1e-4. Each was within its `gradient_error`. The search compares angles to 1e-4, so it can miss a point that is only near such a one.
The 120 runs of five ordinary families have the warnings that they had.
