# A resize counted what a folder remembers of its builds

**Found by** storms at the budget of `plan`. After a `build` line, a resize was refused with 3, and asked for 8 KiB more. Under `--serve` it also asked for its share of that line's point.

**Cause.** A resize counts the job's own build at the new P. The ranks had by then read back the notes, and the sizes of the builds that were replaced. `plan` counts a new job, which has neither.
A job that is not resized holds the same after such a line, within its margin, and is not counted again.

**Fix.** The count leaves out what those took when the attempt began, as it leaves out finished results. They are still charged to the budget.

**Other options.** Skipping the count would replace the old commit before anything is known to fit. An allowance in `plan` would charge every job for lines that few send.

**A wrong guess.** The list of known bugs said 8 bytes a parameter. Under `--points` the excess was 8 KiB at 2,000, 20,000 and 200,000 parameters: a page for each of the two arrays.

**Tests.** `a_resize_after_a_build_line_fits_the_budget_of_plan` and `a_resize_after_a_client_has_built_fits_the_budget_of_plan`.
