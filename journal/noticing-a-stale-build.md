# Noticing a stale build

A build's pairs suit its own point. [The probe](every-answer-has-an-error.md) can say that another point has strayed only if its own bound is narrow, and in most jobs of any size it is not.
So each replay now adds up `before² − after²` wherever its plan scales a term by unpaired cosines. *Growth* is the root of that sum over the same at the build's point, and over 3 the point has strayed.

## Pruning's losses had to go

The design came from a model whose pruning kept a pair if either term matters. Ours also drops a pair that only creates a term which does not matter. Its cosine then looks unpaired, and in an ansatz
such cosines lose up to 1,300 times the norm that the build dropped. They are exact, and they hide the rest.

These were scored in a one-process model, on 1,048 points of nine families. 122 lay outside an estimate of their build's error, 46 of them in ansatzes. 789 were about as good as the build.

| what is summed | caught of 122 | of the 46 | false alarms |
| --- | --: | --: | --: |
| truncation's losses alone, which no plan can tell | 118 | 46 | 17% |
| all of the plan's | 100 | 31 | 8% |
| each capped at (10ε)², for a cut-off ε | 49 | 10 | 4% |
| each capped at (30ε)² | 68 | | 6% |
| all, or the first of those caps at a growth of 2 | 102 | | 12% |
| those under (10ε)² at the build | 117 | 45 | 12% |
| **those under (3ε)² at the build** | **118** | **46** | **15%** |
| those under ε² at the build | 119 | 46 | 20% |

Keeping those pairs would change the bits of values, and marking them would change the plan's format, which old folders lack. A list of the scalings that were large at the build needs neither.
If *keep* has refused terms, one true loss can be large, so the bar was then twice all that was dropped. It is now [a hundredth](#a-second-models-check).

**A wrong guess.** The bar was first 10ε, with room for a thousand scalings, since the model's median was 3. That passed every test, and missed the very case that began this: `efficient_su2(12)` ended at a growth of 1.5.
It has 8,200 scalings over 10ε and 14,700 over 3ε.

| on that ansatz | growth after step 2 | after step 7 |
| --- | --: | --: |
| 10ε, room for 1,100 | 0.5 | 0.4 |
| 10ε, all (model) | 2.2 | 3.3 |
| 3ε, 12 KB | 1.3 | 2.5 |
| **3ε, all, in 13 KB** | **3.6** | **7.5** |

So the list holds gaps of a byte or two. Its room is up to two bytes an input where the plan is small beside its build, and a byte for 32 inputs otherwise. `ising-10m` sets none aside.
A bit for each scaling would need no rule for a full list, but would take 5% of the inputs' bytes in every job. When half of the room is used, the bar rises.

## Cost

| way | share of an evaluation of `ising-10m` | of a lattice with an angle for each gate |
| --- | --: | --: |
| each scaling by itself, in a second loop | 7.2% | under 3% |
| **a block's squares before, less those after** | **0.75%** | **0.2%** |

Those are shares of a profile. The difference of norms holds the rounding of every pair, and all noise. So the first way stays for noisy circuits, and for builds so fine that rounding could reach the bar for blindness.
Both use the reduction that the value has, so no rank waits once more.

The baseline costs nothing if the first point is the build's own, as in `solve`. Otherwise it takes one pass. It is saved with the plan, and found again for a plan that has none.

## Blind plans

A plan that loses under a hundredth of what its build dropped shows nothing, so every other point has strayed, with the largest float as its growth. A build at zeros is such a one.
The exception is a build that dropped nothing and has no Clifford angle. That is no proof, since a term may cancel at one point only, so its points are still measured.

## In the optimiser

A search of `minimize` now ends at the first step that has strayed. It ignores blind builds, which would cost a build for each step. Its searches around a minimum are meant to stray, and still do.

| problem | builds before | now | true value before | now |
| --- | --: | --: | --: | --: |
| a ring of 8 at 3e-3 | 20 | 21 | -8.46207 | -8.46199 |
| at 1e-3 | 20 | 26 | -8.46377 | -8.46378 |
| at 1e-5 | 11 | 13 | -8.46784 | -8.46784 |
| `efficient_su2(10)`, cut short | 10 | 10 | -11.989 | -12.070 |

## On new circuits

The binary was run on 99 new circuits of 13 families, four of which the model above never saw, at eight points each. All values and gradients had the bits of `6feeafd2`.
87 points lay outside their build's estimate. Growth caught 63, and with the probe 67, where the probe alone caught 16. Of 616 good points it flagged 63, and the probe 58.

Ten misses were free fermions and one a quench, all of which read `unknown`. Thirteen were in circuits made to defeat estimates. None of the 99 builds was blind.

## A second model's check

A model that wrote none of this held it against its own state vector, on new circuits of 10 to 12 qubits: shallow lattice ansatzes, a Heisenberg ansatz, weighted QAOA, UCCSD for Hubbard chains, slow anneals,
a layer at zero, Clifford angles, tiny angles and all zeros. Points came from four of SciPy's optimisers, from random steps, and from one angle turned far.
Here *far* is ten times the build's error, or ten times a tenth of its dropped norm if that is more, and *good* is under three times.

| tried | found |
| --- | --- |
| 635 points of 64 builds with only a cut-off | 358 of 363 far points caught, and 65 of 189 good ones flagged |
| the same circuits under `max_weight`, in three settings | 520 of 632 far points caught. [Mended](bugs/a-weight-limit-dulled-the-growth.md): 598 |
| 6 builds at zeros | all other points flagged |
| 42 jobs of 9 points: noise, limits on weight, no cut-off, one of 0, no errors | every value and gradient had the bits of `6feeafd2` |
| 4 ansatzes of 64 to 400 qubits, on 1, 3, 16 and 48 ranks | the same growths, to three decimals |
| 790,000 terms and 41 points: 3 killed ranks, 3 stops, 4 budgets from 16 MiB | the same bits, growth included. Both versions refused 12 MiB |
| 3 resizes, and 3 stopped folders of `6feeafd2` | growths within 5e-11, and to the bit. Stored answers got none |
| `minimize` on a ring at 9 cut-offs | it [followed truncation's noise](bugs/minimize-left-a-minimum-for-noise.md) out of a minimum. Mended |

**Setting aside is not why it catches fewer than the design's model did,** 63 of 87 against 78 of 85. In a one-process model, truncation's losses alone caught the same number in each of the three families with misses:
0 of 1, 0 of 10 and 17 of 30. The points differ: 13 misses are of a hostile family that the 85 did not have, and in 19 of the 24 the build's own error is over a third of the point's.
Bars of 1, 2, 3 and 6 cut-offs caught 180, 180, 179 and 178 of 182 new far points, with 37, 36, 33 and 31 false alarms. So the bar stays.

Two misses were new to the manual, and stay:

- Growth sums over the whole circuit. Turning the angles of 4 qubits gave 9.8 in a chain of 10, and 2.3 in one of 100, where some term values were eight times worse.
- With `max_weight` 3 and no cut-off, SciPy went from an error of 0.045 to one of 2.5. It was warned once on the way, by the probe, and both ends read `unknown`. No build would be better there.

**The check against `reference` was loose,** at 15% and more. It now takes the plan's stages, splits a scaling where a replay does, and lets both terms of a pair go on owing a shared cosine.
Growths agree to 1e-13 as a rule, and to 1e-9 under the finest cut-offs. A first try was off by up to half, since it had counted gates that a circuit leaves out.

A crowded list has a `Fork` now. None of 15 shapes, 21 drawn jobs and 17 more crowded it, so a made-up job does. There the plan's order decides which scalings between the first bar and the last count,
and the test allows any choice of those.
