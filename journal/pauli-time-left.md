# The time left in a `pauli` build

## The problem

The progress bar took all layers of a build to be alike. The Ising circuits do 40% of their work in the first eighth of
the layers, and a lattice does 2% there. Nothing that a rank has seen tells which it is, but the pilots that size a job
run through all of its layers.

## Options

Each cell is the estimate of the build's time left over the true one: its range over the seven eighths of the layers.
Single runs at P = 6 on a busy machine. The second job is the circuit of `ising-91m` at a threshold of 2e-4.

| weights of the layers | `ising-10m` | 9.8 million terms | `lattice-large` |
| --- | --: | --: | --: |
| all alike | 2.7 to 4.1 | 3.0 to 4.9 | 0.15 to 3.7 |
| the last pilot's asks and swept terms, in 16 parts | 0.32 to 0.61 | 0.41 to 0.71 | 0.07 to 1.2 |
| each part extrapolated from two pilots | 0.57 to 1.05 | 0.43 to 1.03 | 0.17 to 0.74 |
| **three quarters of that, and a quarter alike** | 1.0 to 1.6 | 1.0 to 1.2 | 0.21 to 1.6 |

The share of three quarters was chosen on these same three jobs. The even part also grows with P, since a layer's
messages take the same time whatever its pairs are.

## Wrong guess

That a pilot's work has the job's shape. At a coarse threshold the terms fall below it sooner, so the work comes
earlier. Extrapolating each part moves it back, but not far enough on the lattice.

## Left open

- Finer pilots would help the lattice, but one of 1% of the job, on one core, adds a sixth to a build on 16.
- A job that a bound or one generation of terms settles has no such weights. On `chemistry-large` the estimate is 0.2 to
  0.5 of the truth.
- A replay's layers are still taken to be alike.

# The step, and a share that follows the work

## The problem

The pilots above are gone, and the bar again took all gates to be alike, with weights of 5, 2 and 1 for the build, the
pruning and each evaluation. A build of a billion terms on a cluster showed 15% after 125 s of 412. Three propagations
afresh went from 0 to 100% three times. The line did not say what the job was at, and a build's terms went up and down.

## The design

A rank writes five more words on the board at each stage: its task, gate, point, pairs, latest value and its part of the
lost norm. The agents add the losses as they add terms. That takes no round and no look at a term. The cost was not timed,
since it is a few stores a stage. Rounds and bits were the same as before on `chemistry-large`, with and without a gradient, and on `hub-large`.

The launcher makes the estimate, in `display/outlook.rs`. The ranks' own `work_done` and `work_total` stay, because the pace
of commits reads them, and starts afresh whenever the total changes. A guess at growth must not decide what a crash loses.

## Options for a build or a propagation

Eleven recorded runs of the large shapes and `ising-10m`, at P = 2 under a load of over 100, were played through each rule. An error
is the share shown less the share of the run's time, in points. The figures are means over the runs.

| the time for the remaining gates | mean error | worst error of a run | worst of `ising-10m` afresh |
| --- | --: | --: | --: |
| the old weights | 15.1 | 28.2 | -26 |
| the mean pace so far | 14.9 | 27.7 | -25 |
| the pace of the last 40% of the time | 10.6 | 25.4 | -23 |
| that per term, with the terms' slope carried to the last gate | 10.1 | 21.2 | -36 |
| with the slope carried only as far again as the gates passed | 9.8 | 20.9 | -31 |
| **that, and a time that grows as the fourth root of the gates** | 9.0 | 20.4 | -19 |

Plain terms times gates made the Ising circuit worse than before: its terms reach their peak in the first third of the gates, and ever fewer
then pass the cut-off. The fourth root mends that, and costs `deep`, whose gates really are alike.
A share that only flows on, by the time passed over the time left, had a mean error 4 to 7 points larger under each of the first three new rules.

## Before and after

Single runs at P = 4 on cores of their own, with default commits, while the machine had a load of 110 to 180. Both rules saw the same
sights, 0.4 s apart. The shapes are the large ones of `benchmarks/shapes.py`, at two other seeds than above. A range is wrong if the true time left is outside it.

| job | s | old error: mean, worst | new | old ranges: shown, wrong | new |
| --- | --: | --: | --: | --: | --: |
| `ising-91m` | 57 | 12, -24 | 8, -21 | 41, 14 | 46, 0 |
| `ising-91m` afresh | 12 | 9, -17 | 3, -11 | 0, 0 | 10, 0 |
| `ising-10m`, 40 points | 8 | 27, -51 | 11, -26 | 0, 0 | 0, 0 |
| `lattice` | 12 | 8, -13 | 7, -13 | 9, 1 | 3, 0 |
| `lattice` afresh | 5 | 10, +22 | 11, -17 | 0, 0 | 0, 0 |
| `lattice` afresh, 3 points | 14 | 23, +71 | 11, +22 | 0, 0 | 14, 0 |
| `wide` | 20 | 12, +28 | 6, +17 | 0, 0 | 3, 0 |
| `wide` afresh | 7 | 33, +49 | 5, +28 | 0, 0 | 0, 0 |
| `wide` afresh, 3 points | 21 | 36, +71 | 3, +8 | 0, 0 | 28, 0 |
| `scrambling` | 6 | 14, -27 | 13, -25 | 0, 0 | 0, 0 |
| `scrambling` afresh, 3 points | 12 | 31, +71 | 5, +9 | 0, 0 | 14, 0 |
| `hub` | 4 | 7, +15 | 4, -9 | 0, 0 | 0, 0 |
| `hub`, 40 points | 12 | 24, -46 | 10, -34 | 1, 0 | 5, 2 |
| `hub` afresh, 3 points | 8 | 30, +59 | 10, -15 | 0, 0 | 10, 0 |
| `deep` | 10 | 5, -9 | 7, +12 | 17, 0 | 8, 0 |
| `deep` afresh | 1 | 3, -16 | 11, -21 | 0, 0 | 0, 0 |
| `chemistry` | 1 | 18, -53 | 18, -53 | 0, 0 | 0, 0 |
| `one-coset` | 1 | 12, -43 | 20, -53 | 0, 0 | 0, 0 |
| all 27 runs | | 17.6, 35 | 9.0, 22 | 68, 15 | 145, 3 |

No run is wholly held out. The rule for the share was fixed before the last ten runs, on which its mean error is 7.7 against 18.6. On those,
11 of 50 ranges were wrong with a factor of 1.5 around timed points, so it became 2.

## Wrong guesses

- That the share should never fall. `wide` passes half of its gates in 0.4 s, and then stood at 37% for a quarter of its run. At a finer
  cut-off that could be an hour. It now falls once it leads the estimate by 10 points.
- That the first evaluation tells the pace of the rest. It has a pass to itself and later ones share theirs, so 37 of 38 ranges of one run were too long.
  The timing now starts again when passes get wider.
- That pruning takes 0.4 of any build. In `deep`, with 1,400 pairs a term, it takes longer than the build. Such a build now gives no time.

## Left open

- A build without noise does not count its lost squares as it goes, so its norm is shown only after its last gate. Counting them is
  more work in the innermost loops, whose cost was not measured.
- There is no value between stops. It would take a pass over all terms.
- While the terms grow no time is shown, and in `wide` or `scrambling` that is the whole build.
- The longest run judged took 57 s, on one machine.

## On other jobs

A model that wrote none of this watched quenches on 7 by 7 spins, of 30 to 47 s at P = 4 on a loaded machine, one run each. The last norm and value shown agreed with the result.

| job | share shown, at the share of the time |
| --- | --- |
| a series afresh | 22 at 27, 43 at 52, 76 at 78 |
| a build and three points | 43 at 32, 56 at 64, 97 at 96 |
| that series, killed at 37 | 32 at 26, 28 at 65, 88 at 91 |
| noise with `check` | 33 at 21, 76 at 42, 28 at 63, 87 at 85 |

Only one of those 13 lines had a time left, and that was right. A quench's terms grow until its last gate, so it seldom gets one.

In a larger run a kill raised the share from 11% to 31%, since a resumed attempt started from the share of the gates. It now starts no higher than the attempt before.
In the third row the share seems to have started again from 0 after the kill, and the cause was not found.

# The ranks keep the course of a build

## The problem

The launcher's estimate had only what it had seen since the last start. So the share fell after a restart, and began at the share of the gates after a new launch. It took the pruning's gates to be alike,
though `ising-91m` spends 13% of its pruning on the later half of them. It gave no time while the terms grew.

## What twelve recorded builds showed

They were `ising-10m`, `ising-91m`, the latter with an angle for each gate, and nine large shapes, once each at P = 4 on a busy machine.
A build's time follows its pairs, mostly within 10 points and at worst 25. The pruning's time follows the same curve backward. So the pruning now goes by the visits that are left of the record, and the build by the growth of its pairs.

| the time for the remaining gates | mean error, points | of `ising-91m`: mean, worst | time outside a factor of 2.5 |
| --- | --: | --: | --: |
| the rule above | 7.6 | 15, -34 | 10% |
| the power of the pairs' rate, from two windows | 4.8 | 10, -25 | 7.5% |
| the power of the pairs, sinking toward one that goes by the terms' power | 5.0 | 13, -27 | 10% |
| **the power of the pairs over the last quarter of the gates done, sinking toward 0.3** | 5.1 | 10, -22 | 7.4% |

The errors are of the build without its pruning. The last rule needs the fewest marks. Its three numbers were chosen on these same twelve runs, so nothing is held out but a later Ising job of 27 million terms.
That showed 6, 18, 37, 54, 70 and 83% at 15, 29, 43, 57, 71 and 85% of its time, and each of its five ranges held.

The ranks make the estimate, since their commits can hold its marks, and the time so far was there already. The launcher adds the evaluations.

## When it is shown

A build shows no time left in its first twentieth, with over 50 pairs a term, or if many points follow it. A propagation afresh shows none until its terms level off, and a rung of `--fit` shows none.
A build's share can be 20 points too low while the terms of an Ising circuit grow, or 25 too high before a late burst of terms.

## Left open

- An Ising circuit's share is still too low in the first third. Until its terms level off, it looks like a lattice, which goes on growing.
- A propagation afresh still has the launcher's rule.
- A resize in mid-build begins with no marks.
