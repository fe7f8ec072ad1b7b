# A limit on the terms

A job's memory followed from its cut-off in a way that only a run could show. `max_terms` turns that round: the job says how many terms
it may hold, and the cut-off follows. The rule had to give the same answer at any P, so it could not depend on where stages end.

## The rule

It is in [the exact rules](../crates/workloads/DESIGN.md#max_terms). These are the choices behind it. The options that lost were reasoned through, and not built.

| question | option | verdict |
| --- | --- | --- |
| what is counted | the terms that are not 0 | A sum that cancels is 0 at one P and 1e-17 at another. The count would also fall at each quarter turn by the terms that never reach a block, so every sweep would have to count by gate |
| | all strings met since the last thinning | Emptied terms would need rows, and each quarter turn would add as many terms as it moves |
| | **the terms left by the last thinning, plus the pairs since whose partner was under 2^-44 of the largest coefficient, quarter turns aside** | It is never under the true number, rounding cannot move it, and a block has all that it takes |
| which terms go | all but the K largest | Ties need an order of keys, which breaks symmetries, and it happens at every gate |
| | **those under a cut-off on a grid** | One histogram finds it, and `reference` gets the same bits. With 16 steps an octave, a step is about 9% of the terms |
| how far it rises | until 3/4 of K are left, and then a step at a time until the gate fits | A gate that doubles 0.6 K large terms would take 700 steps from the lowest cut-off, each with a stage |
| | **until 3/4 of the count are left** | A gate at most doubles the count, so three such thinnings always do |

Many terms of one size make a cliff: eight spins with room for nine terms would all go at once. So a cut-off that would leave under half first stops a step short.
The constant is never removed, since the errors of `weights` and `kept` rely on that.

## In the engine

The count only rises between thinnings. So a stage runs as it always does, and one more reduction adds up what each gate has made. If some gate passes K, the stage is undone by
the log that classes which grow too large already needed, and is run again up to that gate. A rank also gives up a stage once it has twice its share of K in rows, since 64 gates could
multiply them by thousands before the verdict. Twice, because a term that a quarter turn has moved has two rows until the next sweep.

A thinning drops a vector, as a gate does. It adds to the squares and to the leaks, and counts as one more gate in the bound on the coefficients' distance.

## The need

The formula allows for a rank that is at that limit and is then sent its share of the next stage, with keys that have no empty byte. Shares come from a hash, so the bound
on the fullest is one of chance, with a wide margin.

Six circuits were run under exactly the budget that `plan` gave, at K from 50 to 4 million and P from 1 to 48, and seven more jobs with pools, readouts, 3,000 points or 20,000 qubits.
None ran out. Those that reached K took 31% to 73% of it, and dense strings on 1,500 qubits took 92% at P = 1.

## The cost

K is 2 million, on 4 processes with cores of their own, with default commits and errors. The machine's load was 77 to 113. Each figure is the range of three runs, made in turn.

| circuit | first form | stages end near the next thinning | the job at the last cut-off | its pairs, against ours |
| --- | --- | --- | --- | --- |
| `ising-10m`, with no other cut-off | 6.5 to 7.2 s | 6.4 to 6.6 s, 30 MiB | 2.5 to 2.6 s, 45 MiB | 141 and 163 million |
| 12 steps of a 6 x 6 quench | 4.6 to 4.7 s | 4.3 to 4.4 s, 26 MiB | 0.30 to 0.33 s, 17 MiB | 10 and 66 million |

The quench is full from its early gates on, at a finer cut-off, so it does more work. A `min_coefficient` beside `max_terms` spares that. For each pair, both take 2.1 times as long.

I guessed that most of this went on gates past the thinning, in stages that were then undone. So after a thinning, stages now end a quarter past the last interval.
That gained only 7%. Each thinning still takes a stage that is undone, and three passes over the terms. A rule that thins before it must could spare the first. It was not tried.

That change first set its end only from the second stage on, after the first had looked ahead past it. A resumed job has not looked ahead, so its last bits differed, which the test with kills caught.

Of 5,265 numbers from 400 drawn jobs, 3,215 were off by over 1e-6, and none by more than its error.
