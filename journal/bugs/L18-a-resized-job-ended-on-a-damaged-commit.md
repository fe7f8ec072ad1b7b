# A resized job ended on a damaged commit

**Found by** a model that wrote none of the code, after [the fix for waiting jobs](L18-a-waiting-job-did-not-save-again-what-it-had-lost.md).

**How it showed.** A served job with one copy and no gradient was resized, and answered nothing new. A data file was cut short, and its input ended within the second. It exited with 0, and its folder could not be resumed.

**Cause.** A job takes its last look at its files in its last commit. A propagator with nothing new skips that commit, so that the old P's stays.

**Fix.** A commit is skipped for the old one's sake only if the old one is whole. With one copy, each rank first has its agent look at the files. If any finds damage, the ranks commit what they hold, which replaces it.
The rule is in `Propagator::commit`, so it holds for a solver's own propagator too.

| option | verdict |
| --- | --- |
| With one copy, always replace the old commit at the end | Three lines, and a prototype lost 0 of 10 tries in place of 10. But a job on one host could then not give up a resize that had done nothing, which a test asks of it. |
| The leader orders a look before the ranks hear of the end | A job that grows ends by a last order, which the leader cannot tell from any other. Not built. |
| The ranks ask their agents | Chosen. |

**A wrong guess.** A job with a gradient seemed to have the same gap. A test of that passed without the fix, and was dropped.

**Cost.** One message, a `stat` of each file and a reduction, for each commit that is skipped after a resize. Other jobs pay nothing.

**Tests.** `so_does_a_resized_job_whose_input_ends_just_then` and the one after it, in `crates/cli/tests/end_to_end/faults/cleaners.rs`.
