# A stop changed the answer of a ladder

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** `--fit` was stopped and resumed at one P and one `--memory`, and ended at another cut-off, with another value.

**Cause.** Each cut-off is aimed by the last rung's peak of memory, and that was the peak of the process. A new process had missed a part of the rung.

**Fix.** Each rung has its own peak, which commits hold. It leaves out what earlier rungs have left behind. A rung that a fault has cut runs again in one piece, unless it ends the
ladder with at most 93% of the room: a resumed rank charges less than an undisturbed one, so that rung would have ended it anyway.

**What failed.** These are stopped ladders of `ising-10m` on 4 ranks of 8 MiB.

| attempt | ladders with the undisturbed cut-offs | why not |
| --- | --- | --- |
| save the peak | 1 of 10 | Scratch lasts for four stages, and a resumed rank has none. Peaks were up to 5.5% of the room too low |
| and repeat cut rungs | 3 of 15 | A rung began with up to 16 KiB of earlier ones, which moves the third digit. These attempts were also often shorter than a rung |
| and subtract that, with longer attempts | 19 of 20 | A first rung that was repeated recalled its own result, and so measured nothing |

A second tester found 11 of 97 ladders different under `--commit-every 3`, and none of 156 at other paces. The journal counted in the peak, so a rung now keeps none, and its cuts are images.

Rounding the peak only makes a difference rarer. The bytes of a commit do follow from the job and P, but say too little about the peak to fill a budget.

**Cost.** A fault repeats a whole rung, and not its last seconds. The last rung, which is over half of the time, is mostly spared. Cut-offs differ a little from earlier ones.

**What is left.** If no attempt lasts as long as a rung, the job must still get on, so after five tries it takes the resumed peak and warns. The 93% comes from the 5.5% above, and is no proof.

**Test.** `a_stopped_ladder_has_the_bits_of_an_undisturbed_one`, in `crates/cli/tests/end_to_end/fit.rs`.
