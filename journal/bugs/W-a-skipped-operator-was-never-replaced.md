# A skipped operator was never replaced

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file with two answered points was run again with less memory. The first answer was printed, the second was refused, and the files held a third point's operator.

**Cause.** A repeated answer's operator is not written if the next line has a known answer, which would replace it at once. That one could still be refused.

**Fix.** The dialogue remembers the operator that it has skipped, and writes it if the next line gets no answer. If that does not fit either, and no later answer follows, the job fails at its end and says so.

**Cost.** One more propagation, only after such a refusal.

**Test.** `an_operator_that_was_skipped_is_written_after_all_if_the_next_line_no_longer_fits` in `crates/cli/tests/end_to_end/memory/lines.rs`.
