# Storms on joins, resizes in mid-build and solvers' own state

Joins, resizes in mid-build, pairings, layers on disk, estimates and metrics landed within two hours. A model that wrote none of them extended [the storms](../checks/storms/README.md), and ran them on each.
It began with what [the last record](storms.md) had left out: the solver's shelf, racks, MPI, `PauliJob.connect`, `--listen` and `--trust-group`.

There were 102 storms with 1,414 faults and 28,180 answers, and 392 short jobs. No number was wrong, no reply was lost or repeated, and no commit was undone.
The only wrong answers came from inputs that were edited between launches.

## What was run

These are debug builds from `4cfacf1f` to `5ff2e25d`, on four cores of a machine with a load of up to 800. Eight storms and 56 short jobs ran on two features just before they landed.
Seeds were written down before they ran. One flagged seed was run again, on a later build, and was flagged again.

| subject | what it was held to | count |
| --- | --- | --- |
| joins | the undisturbed bits. Replaced hosts that meet behind a cut must commit nothing | 24 storms, with 157 replacements. 63 replaced hosts were kept for such a meeting |
| `--wait-for-hosts` | the undisturbed bits, with kills while it waits and while hosts join | 6 jobs, with 27 waits and 19 kills |
| resizes | the reference, and the bits of an undisturbed twin of the stopped folder | 248 short jobs and 20 storms. 180 builds were carried |
| shelves and layers | an exact model in one process, from C, C++, Python and MPI | 22 storms, of which 5 had layers beyond the budget. 3 more had synthetic jobs |
| pairings and `PairTape` | the same solver on layers; a dense model; the release's answers | 5 storms; 30 drawn tapes with 60 kills; 18 folders of `6feeafd2`, cut in any phase |
| estimates | their own bits through faults, and every other number as without them | 35 short jobs and 3 storms |
| estimates | a state vector, on circuits of 9 to 13 qubits that nobody had tuned on | 120 values. All 67 estimates covered the error, by a median of 27 times. The rest read `not_converged` |
| `Objective` | a state vector, and its own bits through kills | 8 optimisations with added gates, and 69 kills |
| metrics | no page shows a commit that is later lost, and a lost host shows | 574 pages |
| racks; parity; longer lists; deep circuits | the usual | 7; 14; 4; 2 storms, and 41 deep short jobs |
| saved C++ types | an edit is refused | 18 edits that compile, on `4cfacf1f`. Two passed, and neither changes a meaning: an enum's sign, and a complex number for two doubles |

## What it found

| bug | now |
| --- | --- |
| A Python solver resumed on changed inputs: a folder that it listed by descriptor, by a pattern of folders or after an unused `iglob`, and a file that became a folder. | Fixed in `de0aeea5` and `16c7d819`. |
| So it does if a link that it only reads leads elsewhere, or if `**` in its working folder gains a folder. | [Open](../tests/known_bugs/README.md#inputs-and-code). |
| A `build` line at a served job's own point refused every other client's points as replaced. | Fixed in `f8c16be8`. |
| With layers on disk, `plan` gave a synthetic job's ample budget as its least. Checks of the least budget then no longer were. | Fixed in `69aed1e6`. |
| The code of a resumed rank passes a tiny job's least budget in a debug build, and that grows. | [Open](../tests/known_bugs/README.md#memory-and-disk), now with a script. |

That script's peak, as a share of the least budget:

| build | `6feeafd2` | `4cfacf1f` | now |
| --- | --: | --: | --: |
| debug | 103% | 109% | 113% |
| release | 90% | | 93% |

Of 15 flagged runs, four were that bug. The others were the driver's: three misread a line or crashed it, five were too strict or too hasty with a joiner, one filled its own images, and one sent gates to a served job, which refuses them.
The last drew a job that was too large even at the first cut-off, so its `plan` took tens of gigabytes. Such a draw is now halved.

One slope of a pool was 8% off at a cut-off of 1e-5, on eight qubits. That looked like a bug, and is truncation: the error falls with the cut-off, to 4e-12 at 0.

## Why `slow_reader` had failed

The trial puts one host beside 40 busy loops, and expects the job to leave it out. That slows the host only in proportion to what else runs on the other cores.
The job names a host that takes 1.5 times as long as the typical one.

| busy loops on every core | the slowness that `6feeafd2` measured | `4cfacf1f` |
| --: | --: | --: |
| 12 | 4.3 | 3.5 |
| 50 | 1.7 | 1.6 |

So from about 60 loops a core, neither build should name it, and there is no sign of a regression. At 50, the newer one failed another way: it named a host with a slowed disk as suspended, likely because the `strace` that slowed it was starved.
Run this trial on quiet cores.

## Tests that had been changed

| change | verdict |
| --- | --- |
| Statement 74 of the independent check | As strict. Only its words changed. |
| Statement 75, which now accepts parity | **It was weaker.** Any later commit excused all saves before it, so a forged record with five saves and no parity passed. Now at most three saves may overtake. A log cannot show more, since the ranks do not wait for parity. |
| `nested.cpp` | Stricter: it only adds two types that must be accepted. |
| `pauses.py` | As strict. It accepts a traced rank's stop, and then reads that rank's place as before. |
| Two simulations of a cut link to the host that reads the points | Two tests in `faults/sick_reader.rs` now run both cases on real hosts. |
| `understate`, the hosts of `faults/placement.rs`, the deleted fork `PanelsPastBand`, and the tolerance for an unfinished `own_index` of an earlier release | As strict. |
| The prediction of a peak, and the leader's growth | Stricter. The second has a new bound on resident size, which was raised from 1 to 1.5 MiB after it failed. |
| The saves of a resized job beside its old commit | **Narrower.** It now only shrinks, though a finished plan is still built again at a larger P. |
| The plans of the large synthetic jobs | **Narrower.** They are checked only with the folder in memory. |

## Not run

Release builds, but for that script. Separate machines, P above 131, and joins of more than a dozen hosts. Joiners as spares, under MPI or beside a pipe of points. `--fit --tolerance`, JAX and the Estimator.
`KernelPairing` was run only under `PairTape`, and `Pairing` only from C++. No storm cut a solver's only copy, or resized one that has layers on disk.
