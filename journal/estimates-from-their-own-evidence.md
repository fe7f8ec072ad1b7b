# Estimates from their own evidence

In 0.3.0 an estimate was lent to numbers that its evidence had never looked at: to other points, to slopes, and to terms that no step was large enough to make. [It missed](bugs/W30-an-error-bar-was-false.md) by up to 10^12 times.
A model that wrote none of the code derived five rules, and measured them on 130 drawn circuits. This is what became of them.

## The rules

1. **Add first, then square.** N steps of θ drop Nθ² of the squared norm, but the missing term has the size Nθ. A sketch of 2,048 signed cells over the existing draws gives the norm of what is *missing*. It takes the place of `dropped`, and no estimate is given if its square passes a tenth.
2. **Keep what the audit saw.** Two standard errors had taken its sum to 0 in the worst misses. Now only what exceeds all that is missing counts as chance.
3. **A point's estimate comes from that point.** It is the distance to a propagation afresh there, plus that one's estimate. Growth cannot serve, since pruning has removed the terms that would show the loss.
4. **A slope needs a neighbourhood.** A *witness* is built about 0.05 away and replayed at the point. A slope's estimate adds its gap to the witness, the values' estimates, a path that neither build sees, and the rise of the value's error.
5. **Each answer is warned of by its own verdict,** and no estimate takes a warning of the accuracy away.

## Decisions

| question | choice | why |
| --- | --- | --- |
| A witness for every point? | Only for the build's own. Slopes elsewhere get `gradient_error`. | A rank holds one build, so a served point would cost two. A `build` line gets the estimate. |
| When is the witness built? | Before the build, and not at all if the value has no estimate. | Only its slopes stay, and a served job keeps its own plan. |
| A far point, or a witness beside small angles, can have any size. | Its propagation is given up at four times the job's own pairs, or 2^20 if that is more. | Pairs follow from the job and P, so the outcome repeats. |
| Is that memory counted? | For a job's own points, yes. A served point that does not fit gets its bound. | At first such a line got an error, at the budget that `plan` had given. |
| What 0.3.0 stored | Its samples and estimates are passed over, and the bound serves. A ladder that had ended on one goes on. | They lack the sketch, and cannot be told from sound ones. |

My own first test missed by 4% at equal couplings, where the witness had moved two couplings almost alike. So the moves' sizes follow the golden section, and the gap counts twice.

A model that wrote none of the fix then found two more gaps. Parameters that were numbered 8 or 13 apart still got nearly one move, so the section now runs over the parameters whose gates share their qubits.
And small steps on a spin that is swapped on after each missed by 22 times: the sketch sees no repeated key, and the audit's cut-off of 0.01 lost the same steps. An audited string now has a quarter of its own step's sine, if that is less.

## Results

The study's bench holds values, replays and slopes of 26 families against state vectors and density matrices, at up to seven cut-offs. 0.3.0 fails it, with 64% of the hard families' slopes covered.
Each seed was drawn once the rules stood, and was run once. The first four came before those two changes, and the last three after. All pass. A *width* is the estimate over the true error, and a *miss* the inverse.

| seed | values and replays covered, in the worst group | slopes covered | worst miss | ordinary values with an estimate | their median width |
| --- | --: | --: | --: | --: | --: |
| 148761 | 100% | 99.8% | 1.1 | 67% | 21 |
| 187260 | 100% | 99.8% | 1.2 | 71% | 19 |
| 231176 | 100% | 100% | 1 | 70% | 15 |
| 996360 | 100% | 99.9% | 1.9 | 65% | 26 |
| 384461 | 99.3% | 100% | 1.7 | 68% | 19 |
| 785205 | 100% | 100% | 1 | 72% | 19 |
| 740941 | 100% | 100% | 1 | 64% | 20 |

Twisting echoes of 16 qubits can still miss by two times: `benchmarks/estimates.py` covers 93% of them, for 85%.

## Cost

Coverage came before width. On `benchmarks/estimates.py` with seed 1, 311 of 393 runs have an estimate, for 334, and each family's median width is 1.2 to 2.1 times what it was.

These are the least and the most CPU seconds of three runs in turn, of debug builds on one busy core. The job is five kicks on 16 qubits, with 555,190 terms.

| job | estimate | 0.3.0 | now | rounds | peak MiB |
| --- | --- | --- | --- | --- | --- |
| no gradient | no | 0.15, 0.18 | 0.15, 0.16 | 65, the same | 13.5, 13.2 |
| | yes | 0.22, 0.23 | 0.24, 0.26 | 92, the same | 13.8, 13.6 |
| a gradient | no | 0.23, 0.24 | 0.25, 0.26 | 101, the same | 17.1, 16.8 |
| | yes | 0.43, 0.47 | 0.89, 0.91 | 193, 375 | 17.0, 16.9 |
| eight more points | no | 0.40, 0.49 | 0.47, 0.51 | 115, the same | 17.1, 16.8 |
| | yes | 0.60, 0.69 | 3.2, 3.4 | 207, 1,245 | 17.0, 19.9 |

A job that asks for no estimate runs no code of these rules. With one, each rank holds 64 KiB more for the sketch, and 64 bytes for each parameter while it needs the witness. Each rung of `--fit` has a witness too.
