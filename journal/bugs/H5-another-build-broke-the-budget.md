# Another build in the folder broke the job's own budget

**Found by** a model that wrote none of the code, testing jobs that serve.

**How it showed.** One launch with much memory sent a `build` line at a point with many terms. The job itself, which had run in 8 MiB in that folder, then stopped
with 3, though `plan` said that it fits.

**Cause.** Ranks read the other build back before they threw it away. The half-done work of a line that is refused would have done the same.

**Fix.** An image that holds work for requests says so, with what the rank had charged. If any rank lacks room for that and a margin, all go on without it.
The job's own build is never dropped in this way, so a budget that is too small for it is still refused, and leaves it whole.

**Cost.** One reduction when such a commit is resumed. Work within about 3% of the budget is made again after a restart. Commits of earlier releases lack the mark,
so such a folder needs one launch with the other build's budget.

**Test.** `another_build_in_the_folder_does_not_stop_a_job_that_fits` in `crates/cli/tests/end_to_end/memory/lines.rs`.

**Weighed and dropped.** Trying to read the build, and dropping it on a failure, leaves the ranks out of step, since reading a plan back takes a reduction.
