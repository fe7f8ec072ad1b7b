# The budget that a refusal advised was refused too

**Found by** the script of [another bug](B1-the-journal-took-a-declared-jobs-memory.md), when [all such scripts were run](../old-bugs-run-again.md).

**How it showed.** `declare` refused a C++ solver, and advised a `--memory`. With that, it was refused again in 3 launches of 7, and advised 0.6 MiB more. Nothing had been committed.

**Cause.** A rank's need starts from the size that it has when it joins. That differs between ranks of one program, and the advice kept 384 KiB for it.
These are the sizes of 300 ranks of that solver, linked statically, on Linux 7.3:

| library | smallest, KiB | largest | spread |
| --- | --: | --: | --: |
| `6feeafd2`, optimised | 3,508 | 3,964 | 456 |
| today's, optimised | 3,332 | 3,708 | 376 |
| today's debug build | 3,620 | 4,336 | 716 |

So the release's margin was too small as well, though seldom. Why the debug build spreads so much further was not traced.

**Fix.** The margin is 768 KiB. That is fitted to these figures, and a larger program may pass it. **Cost.** The advice is 384 KiB higher. No budget that was accepted is refused.

**Test.** `a_larger_rank_accepts_the_budget_that_a_smaller_one_recommends`, in `crates/core/src/admission.rs`. The tests that run at the smallest budget take the added margin off again, so they are as strict as before.

**A wrong guess.** It was first taken for a regression, since the script passes on the release. That compared a debug library with an optimised one.
