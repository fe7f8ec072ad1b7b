# Every answer has an error

A truncated answer could be far off, and nothing said so. Over half of the answers of drawn circuits were off by more than 1e-3. A job built at zeros was
off by 0.154 elsewhere at any cut-off, and 1,500 short steps gave 0.999 for 0.071. Now each evaluation has an error. The value's is a bound, and the slopes' are cautious estimates.
The code is `propagator/errors`. Jobs with no gradient have [their own entry](errors-with-no-gradient.md).

## What a prototype had shown

It ran in one process, on 640 drawn circuits against state vectors.

| sign of a wrong answer | wrong values missed | wrong gradients missed |
| --- | --: | --: |
| distance from the build | 38% | 52% |
| difference from nested sub-graphs | 40% | 78% |
| difference from a build at the point | 57% | 87% |
| the norm that the build dropped | 13% | 25% |
| the norm that leaves the graph in an unpruned replay | 1% | 12% |
| a *probe*, on 3,424 other circuits | 0 of 8,278 | 0 of 10,180 |

Stochastic truncation blew up on the headline circuit. The probe was a second recorded build at the evaluated point, of 65,536 terms or more, whose threshold was found by bisection. Each term carried a derivative too, so
that it followed what slopes need. The error was the gap to its answer plus `g D`. There `D²` sums about `|sin θ| x²` over the terms that a gate leaves unpaired, and `g` is twice the observable's 1-norm over its 2-norm.
Its errors were 20 to 115 times too large, and it would have slowed small jobs 7 to 30 times.

## The engine

An evaluation may take twice as long, or 50 ms more, and the worst rank may grow by a tenth. The least rank takes 2 MiB, so that is 200 KiB. A term is a key and 49 bytes, so a rank can hold 3,400.
Scaling one takes about ten cycles, and a pair with its lookup and sign about a hundred. So 50 ms are about ten million terms through gates, whose record would take tens of megabytes. Memory is the tighter limit by far.

| choice | instead of | why |
| --- | --- | --- |
| No record. The way back undoes each gate, with an adjoint beside each coefficient | a build and a replay | the record would be a hundred times the room. One kernel serves both ways |
| A full table drops its smallest quarter, and raises its own threshold | bisection, with up to seven builds | one pass, and room and work are known beforehand. What is dropped is counted, so a crowded rank makes errors wider and never wrong |
| Four derivatives in single precision | one, and its largest path | the same 16 bytes. Up to four parameters get one each. A largest path cannot be undone |
| Owners from a linear hash that is 0 on a run of gates | a round for each gate | a run ends when a sample of 48 or more keys would crowd one rank. Under 512 terms, one rank works alone |
| Work is counted, and shared out over the gates that are left | a clock | errors repeat to the bit |
| It gives up once it has left out three quarters of the 1-norm | finishing | hopeless points cost a part of one way |

It uses only posts, reductions and safe points. A cut holds its rows and the finished pass, and no journal reaches from a replay into a probe, since the next launch may ask for other errors.

The first kernel took 77 ms of processor time a rank on 48 qubits of chemistry, by `perf`. A fifth went to finding the gates that act on each term, bit by bit. It now transposes 64 keys at a time, and only
terms that are large enough are asked whether they want a partner. I cut the allowance of work by a quarter at the same time, so I have no figure for either change alone.

At first the probe sat on the first ranks, which also hold a small replay and the results. At P = 96 the worst rank was then 0.9 MiB over the median, and a test allows 0.75. It now sits on the last ones.
Its need first left out the frames of late lanes, and a job with a large `error_terms` ran out of its planned budget.

## The estimate that I built first was wrong

I began with `g D`. It missed none of 1,342 wrong values and 30,152 slopes of drawn circuits, with the prototype's families among them. Then a drawn test of the `pauli` solver missed two numbers in 29,756.

A rotation with `k` controls is `2^k` small gates that all act alike on the state. What they lose are thousands of different strings, and all count with one sign. A spin that is coupled to many others does the same.
No sum of squares can see that. These are 720 values and slopes of such circuits, with 20 to 4,096 gates, whose answers are a cosine:

| the probe's own error | missed | worst that I saw |
| --- | --: | --- |
| `g D` | 278 | ± 0.14, off by 1.99 |
| the larger of that and `L` times the observable's 1-norm over that of the terms which were kept. At the build's own point it was still `g D` | 173 | elsewhere ± 0.87, off by 1.43 |
| `L`, the sum of the sizes of all that was left out | 0 | |

`L` is a bound, since no string's expectation is over 1. So I deleted the guess, with its weights for short steps and for dropped terms. I had expected `L` to be useless. On 1,146 evaluations of ordinary drawn circuits it was not:

| | accuracy unknown | median error over true error: value | largest slope |
| --- | --: | --: | --: |
| `g D`, with the build's own threshold, as in the prototype | 155 | 9.9 | 17.4 |
| `g D`, 16 times finer | 148 | 1.4 | 2.4 |
| `g D`, 64 times finer | 149 | 1.1 | 1.2 |
| `L`, 64 times finer, in two thirds of the room | 255 | 1.0 | 1.3 |

The medians leave the unknown ones out. What narrows an error is a probe that is finer than the build, since the gap then measures it. Other settings, each changed alone from the second row, did little:

| change | unknown | value | largest slope |
| --- | --: | --: | --: |
| `sin² θ` for `abs(sin θ)` in `D` | 138 | 1.2 | 1.5 |
| derivatives' squares weigh 0.001 in a term's size, not 0.01 | 147 | 1.6 | 3.7 |
| they weigh 0.1 | 150 | 1.2 | 1.7 |
| new terms may start at under half the size of those just dropped; kept | 143 | 1.4 | 2.4 |

The price is paid by large jobs. A probe with a hundredth of their terms leaves out more than the whole 1-norm, so their accuracy is unknown. `g D` had said little more there: ± 0.7 to ± 1 on eight jobs of 1.5 to 32 million terms.
At the build's own point the build's own `L` is a bound too, so builds add it up. A rank stops once it has far more than its share, which in the named `ising` jobs is while they have few terms.

## Slopes

A slope's error is its gap to the probe's, plus `T` times the derivatives that were left out, plus `S` times the coefficients. `S` is the sum of its parameter's scales, and `T` the largest such sum over gates that share a bit.
That is no bound, which would take a derivative for each parameter.
Beyond four parameters the derivatives are mixed and may cancel, so they count at least twice, and the largest single one eight times more. All slopes then share one doubt, which is why a small one has a wide error.

The way back must count too. With 200 terms, and without it or the margins, 55 of 18,903 slopes were missed, one with ± 1e-13 for 3e-3.

## When a point has strayed

Either the probe shows a gap that the cut-off does not explain, or the value's error away from the build is over a tenth of the 1-norm. I first asked also for twice the error at the build. That left 2 of 144 values that
were off by over 0.03 with no warning. Without it, none of 473 on fresh circuits had none.

## What a second look found

Another state vector drew 2,039 jobs, with GHZ interferometers and twisting echoes among them. No value was missed, but 201 slopes of those two kinds were, by up to six times.
The coefficients had counted only `2 T` times, on the guess that a lost string stays short. In a GHZ state it spreads to all `N` qubits and turns with each one's phase. They now count `S` times, which no circuit can pass.
That part of an error is so `N / 2` times wider where `N` qubits share a parameter. Of 46,883 wrong numbers in 1,862 such jobs one was then missed, by 1e-8 of its error: the derivatives' single precision, which now has a margin.

Some answers were also `estimated`, with no warning, whose slopes had only their limits and were 0 for 0.8. The accuracy had gone by the value alone. A slope of which nothing can be said now makes it unknown, and the value keeps its bound.

No drawn job showed the third fault, which I found by reading the weights. They were pseudo-random, so among `p` parameters some two all but cancel: 4 pairs of 100 to under a tenth, and 136 of 1,000.
Give such a pair two angles that undo each other, and three gates on one qubit have a slope of 0 ± 0.0012 for 0.005. The weights now lie on a super-Fibonacci spiral. In about 430 counts from 5 to 100,000, no two were
closer than `1.14 / cbrt(p)`, so the lost derivatives count `cbrt(p)` times. A grid would be as even, but four of its points often cancel exactly. A fifth number that cannot cancel cannot be undone on the way back.

With all three changes, the manual's 600 evaluations have 162 unknown ones in place of 110; the last added 7. Counting a lost string by what it can still be worth was [tried apart](errors-with-no-gradient.md#bounds-that-know-the-state).

## Checks

Besides the figures [below](#widths-and-costs), 989 fresh circuits of nine families on two ranks had 3,028 wrong values and 68,986 wrong slopes, and none was missed.
The median error was 1.1 times the true one for values, 2.0 for a gradient's largest, and 40 for single slopes. The accuracy of 870 of 3,767 evaluations was unknown.

A probe of 300,000 terms on three ranks kept its bits through five kills under default commits, and through seven under `--commit-every 25`. `ising-10m` has the bits of the release. Its errors took 17 µs, and one rank grew by 92 KiB of 495 MiB.

Two costs miss the aim. With rules in numpy a probe calls Python for each gate, which took 0.5 s beside an evaluation of 0.04 s. A probe that gives up, as on `ising-ring.json`, takes 45 to 65 ms under load. And results that fill a rank, as thousands of long gradients do, take twice the room with their errors.

## Widths and costs

```sh
benchmarks/errors.py widths target/release/hashferry 1 --seed 5511    # it needs numpy
benchmarks/errors.py costs target/release/hashferry 4 --seed 6203
```

The first holds 600 evaluations of circuits on 6 to 11 qubits against state vectors. The accuracy of 162 was unknown, and the ratios leave those out.

| | wrong | with too small an error | error over true error: median | ninth decile |
| --- | --: | --: | --: | --: |
| values | 459 | 0 | 2.6 | 130 |
| the largest in each gradient | 465 | 0 | 19 | 2,300 |
| single slopes | 6,339 | 0 | 280 | 16,000 |

The second gives the worst of three runs at P = 4, here on a virtual machine with three times as much work as it has cores. Each observable has a 1-norm of 1, and the nearby point is up to a tenth away.

| job | terms | an evaluation, ms | its errors, ms | worst rank without and with them, MiB | value's error at the build | nearby |
| --- | --: | --: | --: | --: | --: | --: |
| `lattice-small` | 27,176 | 13 | 52 | 3.5, 3.8 | 0.07 | 0.1 |
| `lattice-large` | 155,061 | 10 | 24 | 5.7, 6.0 | 0.03 | 0.1 |
| `wide-small` | 59,625 | 69 | 90 | 5.2, 5.6 | 1e-3 | 0.9 |
| `wide-large` | 162,083 | 106 | 102 | 8.3, 8.7 | 8e-5 | 0.9 |
| `chemistry-small` | 2,938,659 | 6 | 20 | 34.4, 34.4 | unknown | unknown |
| `scrambling-large` | 16,729,487 | 1,640 | 134 | 273.2, 273.3 | unknown | unknown |

So away from its build a large job mostly needs `error_terms`. With 300,000 of them, a job like `wide-small` has an error of 3e-5 there, which takes 3 s.
