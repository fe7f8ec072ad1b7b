# A ladder of cut-offs

## The problem

Finding the finest cut-off for 4 x 256 MiB took a script and 44 s of failed runs, for a job of 8 s. No refusal gave a value or a hint. The aim was to use 70% of the memory, in 2.5 times the last run's time.

## Where the ladder runs

| place | why not |
| --- | --- |
| the launcher, with a job for each rung | Each host has its own launcher. One that comes back would start at the first rung, and look for partners that are at the fifth. |
| a client of `--points` | Only the first host's launcher would know the rungs, and no commit would hold them. |
| the ranks | Chosen. The ladder is a small value in the commit, and every fault is handled as for any job. |

Only the last was built. Its difficulty is that a rank cannot survive running out of memory within a stage. But requests already had a way: the attempt ends, and the job goes back to its commit.
A rung is now refused in the same way, and the next attempt's welcome names it. So no guess has to be safe, and the last rung can aim at 88%.

## Choosing the next cut-off

Halving it gives about four times the terms, but the power differs: 0.85 on `wide`, 1.4 to 1.7 on the Ising circuit, 2 on a lattice. So each step takes the power from the last two rungs, and aims at four times the terms.
The last but one is placed so that three times are left, since a short step is the easier to aim. Terms that have stopped growing try a cut-off of 0 at once.

These ran at P = 8 with 64 MiB each, on an idle machine, with default commits and errors, at `fd4280c`. The shapes have seed 8117. Each range is over three runs, all of which chose the same cut-offs.

| job | rungs | that failed | memory needed, % | time in all, over the last rung's | the same with no gradient |
| --- | --: | --: | --: | --- | --- |
| Ising | 9 | 0 | 88 | 1.6–1.7 | 1.8–2.1 |
| lattice | 9 | 0 | 83 | 1.5–1.6 | 1.5–1.6 |
| hub | 9 | 0 | 92 | 1.4 | 1.5–1.6 |
| wide | 6 | 0 | 80 | 2.1–2.2 | 2.3–**2.9** |
| scrambling | 11 | 2 | 99 | **4.6–5.3** | **3.1–3.6** |
| chemistry | 8 | 3 | 88 | **4.1–4.6** | **5.6–6.6** |

The scrambling circuit has nearly all 16.8 million strings of its 12 qubits by then. Its terms stop growing while its pairs and classes go on, so terms are the wrong measure. It had reached 70% after
twice that rung's time, and went on only because 74% was then asked for. The bound is now 70%. That was chosen after seeing this run, and was not timed again.

Chemistry is a staircase: 3.1 million terms from 1.3e-5 to 9.5e-6, and 13.6 million at 1.4e-6. No slope foresees that, and bisection pays for it in failed rungs.

Ranks first passed their budget by 1 to 4%. A counted job is accepted with a margin for what no account holds, chiefly its code, and a rung had none. The ladder now reserves the same margin.

Two endless loops came from a cut-off of 0 that had failed: no multiple of it is any coarser.

On a 5 x 5 quench, the largest change over the last four rungs covered the true error at 87 of 90 points, and the last change alone at 40. On the Ising circuit, rungs agree with each other and are wrong.
So each rung shows its own error.

## What a refusal estimates

The terms after each sixteenth of the gates were counted for six circuits. They first grow exponentially, and then along a line or not at all. So an exponential or a power would overshoot by orders of magnitude.
The table has a straight line's estimate over the truth, worked out from those counts.

| out of memory after | lattice | chemistry | scrambling | hub | wide | Ising |
| --- | --: | --: | --: | --: | --: | --: |
| a quarter of the gates | 0.02 | 0.4 | 0.2 | 0.01 | 0.04 | 0.5 |
| half | 1.1 | 0.7 | 0.9 | 0.7 | 0.13 | 1.9 |

It is useful for a job that is up to about five times too large. Beyond that, nothing that was seen says how large the job is, and `--fit` is the answer.
