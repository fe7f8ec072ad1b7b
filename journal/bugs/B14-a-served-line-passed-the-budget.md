# A served line passed the budget

**Found by** a model that wrote none of the code, trying suspected bugs.

**How it showed.** A line of `--points` was answered at up to 68 KiB over a budget of 6 MiB.

**Cause.** Safe points read the real size only now and then, and the peak was read only at the end of a trial.

**Fix.** In a job with no gradient, each rank reads its peak before a line's last reduction, once it has charged over half of its budget.

**Cost.** That reading, and a barrier after each other circuit.

**Test.** `a_line_that_is_answered_has_kept_the_budget`, in `crates/cli/tests/end_to_end/points_files.rs`, seeks the least budget that answers.
