# A long gradient had wrong slopes

**Found by** a model that wrote none of the code, holding a circuit that the engine was not tuned on against monoprop.

**How it showed.** With no fault and status 0, 2,902 of 8,640 slopes of a lattice were wrong, by up to 0.19. The value and the counts were right, and so was `30f970d`.
It took over 8,192 parameters, used or not, over 4,096 gates that act, and a plan with keys. With an angle of π/2, slopes were off by 1e16.

**Cause.** A block stacks the masks of the stages that its outputs wait through, and takes them off again as it sums its flows. It stacked those of stages past the end of its
band too, which only a later sweep deals with. So it took off other stages' masks.

**Fix.** It stacks only those of its own band.

**What was stored.** A commit of today's code says whether its evaluations are in doubt, and one of `396046d6` does not. When a program comes to a circuit that can have a second band, the evaluations of such a
commit that lie ahead are dropped, with any pass or probe that was cut. The plan stays, and a warning says how many are made again. The test is made again whenever a circuit grows, since a
solver may begin small. Kept answers of `--points` are keyed by the program's bytes, so no later program gives them out.

A model that wrote none of the fix found one more place: what a solver had published of a wrong gradient. A resumed propagator's result now replaces the stored one.
It also held 112 drawn long gradients against `reference`, of which `396046d6` got 67 wrong, and resumed 66 of its folders. All were right.

**Weighed and dropped.** Raising the layout's number would have dropped every old plan, and a large build takes an hour. Dropping only the evaluations whose plan really had a wait past a band needs that plan, which
a finished folder may lack. A right gradient of `30f970d` that `396046d6` has committed again cannot be told from one of its own, and is made again too.

**Cost.** One comparison for each stage that a block waits through, and each doubted evaluation once more. On 32 cores, with 16 processes on two local machines, three runs each in turn:

| `ising-91m`, seconds | `396046d6` | with this fix and the notes of its ways, at `d229dccf` |
| --- | --- | --- |
| build | 22.4, 19.5, 19.0 | 19.6, 18.6, 19.2 |
| second evaluation | 0.78, 0.69, 1.28 | 0.73, 0.71, 0.74 |

**Siblings.** `crates/packed/src/ways.rs` lists 27 places at which the engine changes its way, and each thread notes the sides that it takes. Fourteen jobs must between them take all 54, and match `reference`.
The notes paid at once: the first thirteen jobs, which were chosen by reading to cover every size, missed three sides. Passes meet only if four stages are too large to be gathered, so 17 ranks
and a wide lattice are not enough.
Of 200 drawn circuits, 196 matched and none differed. Four took over a minute, and were cut off. In the one that I looked at, a job with no gradient had far more terms at its other points, so such jobs now have only one.

Not reached there, since they take millions of terms: short tags (2^19 terms a rank), wide fingerprints (1e8) and visits of over 32 bits. The propagator's own tests lower those three sizes.
Blocks also grow from 131,072 terms a rank, which only the named jobs reach. A `pauli` job uses no tape. The rounds change their way at 16 and 64 ranks, and the jobs are on both sides of each.

**Tests.** `crates/workloads/src/pauli/tests/sizes.rs` and the library's `idle_parameters_change_no_slope_of_a_deep_lattice` fail without the fix, with 853 and 835 wrong numbers.
`crates/cli/tests/end_to_end/stored_folders/wrong_slopes.rs` opens folders of `396046d6` whose slopes are off by 0.93: finished, resized, served, and cut within a pass or a probe.
