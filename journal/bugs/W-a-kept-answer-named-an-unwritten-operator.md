# A kept answer named an operator that was not written

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file was killed after its last answer, and run again in a budget that the last point outgrew. It printed the kept answer and exited with 0, but the files held another operator.

**Cause.** The kept answer was printed first. The point was then asked again to make its operator, and that reply, a refusal, was dropped.

**Fix.** Such an answer is held back. Unless a later kept answer replaces its operator, the point is asked again and gets the new reply. That takes no more evaluations than before.

**Test.** `a_kept_answer_is_not_given_if_its_operator_no_longer_fits` in `crates/cli/tests/end_to_end/memory/lines.rs`.
