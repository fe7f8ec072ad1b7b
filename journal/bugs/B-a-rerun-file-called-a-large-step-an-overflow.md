# A file that was run again called a large step an overflow

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** After a step that did not fit, a file repeated its steps from 0 and grew on. It exited with 1. The same file again said that the step had overflowed, and exited with 0.

**Cause.** A step's mark says whether a line before it did not fit. A repeated step cleared that before the next new step had stored it.

**Fix.** Only a new step clears it. It costs nothing.

**Test.** `a_step_that_did_not_fit_is_still_called_so_after_the_file_has_repeated_its_steps` in `crates/cli/tests/end_to_end/memory/lines.rs`.
