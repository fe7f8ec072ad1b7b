# Deep, narrow circuits

## The problem

A train of pulses on a dozen qubits has 30,000 terms and 40,000 gates. Its values fit the second cache, yet it took 2,500 stages, and monoprop built it faster on 16 cores.
The aim was a build twice as fast as monoprop's, and a gradient four times, on one core and on 16. **That is missed.**

Figures are for `pulses-large` of `benchmarks/shapes.py`, and for a like circuit on 11 qubits. Times from the crowded Zen 5 host are good to about a fifth.

## On several ranks, classes were too large

I expected larger classes to help at any P. But a class of 5,120 terms is three ranks' share at P = 16, and it has far more pairs for each term than the small ones. So all ranks waited for one.

The *critical path* adds up, over the stages, the busiest rank's rows, visits and pairs. These are counts for a third of each circuit, at P = 16. An even split would give 1.8 and 2.6 million.

| classes aim at | 12 qubits: stages; given up | path, millions | 11 qubits: stages; given up | path, millions |
| --- | --- | --: | --- | --: |
| 5,120 terms | 567; 62 | 4.92 | 596; 51 | 5.22 |
| **half of a rank's share** | 587; 0 | 2.62 | 789; 0 | 3.77 |
| a quarter | 587; 0 | 2.57 | 882; 0 | 3.58 |

Smaller classes cost few stages, since those then end between layers. With the large limit they ran a few gates into the next layer, where a class grows thirtyfold. A stage is still given up only past 5,120 terms, so none is.
At P = 4 half of a share changes little. The random gates of `deep-large` have no layers: at half of a share, 600 of them took 56 stages for 46, and the path fell by 5%.

The rule holds once a recorded build has had 64 stages and still has at most 65,536 terms. A count of gates would also have caught the first stages of every large job. And those 64 stages have the usual blocks, so a
size that is counted at one P still holds at another.

The rule first held for any small count. A circuit of 1,023 terms, which had been one class in stages of 64 gates, then took 14,621 rounds at P = 5 for 3,342, and its worst rank grew from 4.8 MB to 10.0.
The test that memory falls with P caught that. So a job that fits one usual class keeps it.

## On one rank, all terms are one class

Every stage then has 64 gates, and a term has one visit in it. On half of the circuit at seed 7741, the median of four builds went from 4.42 s to 3.46, the best gradient from 1.04 s to 0.63, the rounds from 5,684 to 2,238, and the peak from 222 MiB to 174.

It takes no more memory, since the plan shrinks by more than the block grows. Two ranks would gain no more from it than from sharing the work, and more would lose.

My first version kept the usual rule for a stage's length, and stuck at 44 and 24 gates. A limit on linked gates grows only once a stage has reached it, and the next gate would have jumped over it.

## The resident engine

With no stages, each distinct gate keeps a list of the pairs that it could make. It is in [`experiments/resident-engine`](../experiments/resident-engine), for any algebra.

| `pulses-large`, seconds | build | gradient |
| --- | --: | --: |
| quiet Zen 3: stages at P = 16, with classes of 5,120 | 2.9, 3.0 | 3.6, 4.0 |
| the same host: an earlier prototype of the resident engine in C++, on one core | 0.57 | 0.72 |
| crowded Zen 5: the experiment, on one core | 2.8 | 1.3 |

On the circuit of 11 qubits the experiment took 2.5 s and 1.3 s, and monoprop on one core 17 s and 2.2 s. Counts equal those of the stages, and gradients agree within 2e-13.
The experiment's build asks the algebra about one key at a time, and keeps keys on the heap.

So it would meet the aim for builds. It would miss that for gradients on one core, since it touches eight values for each pair. It is not in the product, because a second engine must have all of this, and it has none:

- noise, first orders, blocks of gates, heavy terms and `term_values`
- the growth of a point, which is defined by stages, and the leaks for the errors
- commits, and a size for `plan`
- memory that falls with P. Its 14 MB of bits lie on one rank
- a backward pass that divides by no cosine. It saves the values instead, whenever rounding would grow 16 times

It is the next thing to build for these circuits. Stages cannot get there: a build takes them about 300 ns a pair, and the prototype in C++ 15.
