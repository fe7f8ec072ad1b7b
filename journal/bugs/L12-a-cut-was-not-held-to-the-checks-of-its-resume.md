# A cut was not held to the checks of its resume

This is also the first, second and fourth find of row W25.

**Found by** two models that wrote none of the code, testing solvers with steps and the bindings.

**How it showed.** Some checks were made only by a resume, so commits could not be resumed:

- A Rust variable holds an enum with `#[serde(tag)]`, which `postcard` writes and cannot read.
- Rank 0 prints the largest entry of a shared SciPy matrix, which leaves a flag in it. The first run did not compare at that step, and every resume did.

Others were made only by the first run, so a second launch forgot the refusal and printed a wrong answer:

- A `once` returns a partial sum, and a commit falls before the next message: 213 for 157. A port of such a step got an old rank's share.
- A shared Python variable differs late, and is freed before it is compared: 499 for 1001.
- A C++ `build` with inner steps changes outer state. That was seen only at its end, against digests that a resume took anew.

**Cause.** Comparisons ride on the next frame, and a cut at the default pace needs none.

**Fix.** Before an image is cut, each value is decoded, the inputs of a running build are checked, changed shared values are noted, and the ranks meet. A solver with its own safe points has each
value tried as the type that it asked for at its start. The commit holds the count of ended steps, so a resumed run compares after the same steps as the first.
Skipped results are compared, for the sake of older commits, unless the program wants no result. A freed variable is still compared, and so is the count of a loop.
Sparse matrices are compared by their entries, and a `cached_property` is left out if a copy computes the same. Python reads back what its own safe points pickle.

**What failed.** A model that tested the fix found three faults in it. Leaving out every `cached_property` let one that steps add to differ between ranks: 270 for 198 after a resize.
Sorting a matrix's entries in numpy took five times its memory. And it added repeated entries in another order than SciPy does, so equal matrices were refused. SciPy's own methods now make the form, and only if the matrix lacks it.

**A trap.** A freed variable cannot be noted as it is freed, since one rank's collector may come sooner than another's, and equal values would then be refused. Its mark waits for the next comparison
of all parts, and marks are added up, so that it does not matter which ranks still have the variable.

**The barrier.** At first the ranks met at every cut, which broke the promise that a safe point waits only for an earlier one. At the default pace each now gives its digest to its agent, and the leader compares them before it
proposes the commit. That refusal names no variable. `the_leader_compares_ranks_at_a_cut_so_that_they_need_not_meet` tests it.

**What it cost.** A decoding for each image of a solver with steps. An object with a cache of its own making, filled on some ranks only, is now refused at a cut.

These times also include the checks of row W19. They are nanoseconds in a C++ solver that does next to no work, on 4 ranks of an idle 32-core EPYC, with a commit every 0.5 s. Each is the median and range of three alternating runs.

| | `396046d6` | with the fixes |
| --- | --- | --- |
| a step that writes a column and a shared variable | 323 (321 to 436) | 431 (346 to 438) |
| a step that holds a `once` with a result | 808 (790 to 923) | 982 (875 to 1,103) |
| a step that holds a loop which stops at once | 470 (448 to 479) | 688 (674 to 691) |
| inserting one key | 217 (215 to 243) | 238 (234 to 294) |
| a step with a small round | 48,861 (46,586 to 61,792) | 36,953 (36,929 to 44,000) |

Nothing in the fixes explains the faster round.

**What remains.** A Rust solver with its own safe points that asks for its values only when it is resumed gives no type to try.

**Tests.** `test_no_difference_between_ranks_is_committed`, the drawn programs of `lifetimes.py`, and those in `commit/readable.rs`.
