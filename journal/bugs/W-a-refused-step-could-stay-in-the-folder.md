# A refused step could stay in the folder

**Found by** a model that read the code of refused lines. It was not seen on the real programs, where next to nothing is allocated at that moment.

**How it showed.** If memory ran out between a step's commit and its answer, the line got `out_of_memory`, which says that no step was added. The next launch had the step.

**Cause.** A refusal takes the ranks back to their last commit, and that was taken to be the one before the line.

**Fix.** If the order that commits a line is refused, the launcher has the ranks commit without that line's notes before it replies. If that is refused too, the job fails and gives no reply.

**Cost.** None for a line that fits.

**Test.** `the_ranks_hold_no_step_that_was_refused` in `crates/workloads/src/pauli/session/tests.rs` refuses each order of a step in turn, after it has been carried out.
