# A file that was run again went on from a later line's step

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file's second step did not fit, so `{"steps": 2}` and the point after it were refused. A later line made another second step. The same file again answered the point, for that step.

**Cause.** A `steps` line counted all steps of the folder.

**Fix.** It counts only those before the first that a later line of this file has made. That costs a look at each step's mark. Steps that 94b79f1 stored do not name their line, and all count.

**Test.** `a_rerun_file_cannot_go_on_from_a_step_that_a_later_line_has_made` in `crates/cli/tests/end_to_end/memory/lines.rs`.
