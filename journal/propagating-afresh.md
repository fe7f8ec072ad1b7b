# Saying how good an answer is, and what else a plain propagation gives

## The problem

`ising-1m` gives 0.342 at `[0.6, 1.2]`, and 0.632 when built there. Nothing said so. Users also wanted the operator, a value
after every step, the slopes of a pool, and a value in less memory.

## What to measure

The first idea was the norm that a replay loses. It cannot be had: pruning keeps only what reaches the value, so a replay ends
with the diagonal terms alone. Without pruning, every evaluation would pay for all pairs.

These were scored on 90 evaluations: six kicked Ising steps on 8 qubits, three cut-offs, 30 random points, built at
`[0.3, 0.3]`. The figure is the rank correlation with the error against a state vector.

| measure | costs | error of the replay | error of the fresh value |
| --- | --- | --: | --: |
| the largest change in a parameter | nothing | 0.17 | |
| the norm that a propagation at the point drops | a propagation | 0.40 | 0.70 |
| the replayed value less that propagation's | the same one | 0.92 | |

So there are two errors, and one propagation gives a figure for each. It costs several evaluations, and so is asked for by
`check`. An evaluation without it still gives no sign.

Two wrong guesses. The first test asked for a correlation of 0.7 from the dropped norm, and got 0.697. It now holds what the
norm is good for: its median falls with the error's as the cut-off does, and it is above the error at each point. That last
looked like a bound, until the 7 x 7 quench of `magnetisation.py`, from a polarised state:

| `min_coefficient` | 1e-3 | 1e-4 | 1e-5 | 1e-6 | 3e-7 |
| --- | --: | --: | --: | --: | --: |
| value | 0.1188 | 0.1402 | 0.1696 | 0.1772 | 0.1787 |
| dropped | 0.097 | 0.037 | 0.013 | 0.004 | 0.002 |

At 1e-4 the error is at least 0.038. The manual says that it is no bound.

## One mechanism

A build already is a propagation. With the record and the replies left out, a term that is 0 is the same as one that is absent,
so those are not reported, and homes drop theirs. What is left at the end is the operator, spread over the ranks.

| wanted | read from it by |
| --- | --- |
| the value after each step | ending a stage there |
| a pool's slopes | one pass, with a look-up by the qubits that a term flips |
| the operator | each rank writing its own `.npy` file |

A pool could have been gates at angle 0 in an ordinary job. But those are built at about 0.1 so as to have a slope, and a
pool of thousands would then multiply the terms by its own products.

## Growing through a crash

A request that says "add these gates" is applied twice if a rank dies between the commit and the answer. Numbering requests
does not survive a new launch. So a request carries the whole circuit, and the saved terms are only a cache: they are used if
a digest of their gates is that of the new circuit's first gates. Gates whose Cliffords do not cancel change every generator,
miss the cache, and are right by the same rule. The price is that each rank holds a grown circuit, and reads it for each request.

A job with a gradient does not grow. Pruning frees the record and the keys, and which pairs matter depends on the last gates.

## The optimiser

A check at every step would cost as much as building there, and give no new pairs. So `minimize` uses builds alone, as a trust
region: the replays are the model, and the next build's value is the truth. Only one build is alive, so a step that is taken
back costs a second one. On an 8-qubit ring with a hard cut-off, plain L-BFGS-B on one build ends over 0.1 from the true value
at its own point, and `minimize` within 0.02. Lithium hydride, from zeros, ends 0.2 millihartree above the exact energy.
