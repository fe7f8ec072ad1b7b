# A served job repeated finished work at each launch

**Found by** a model that wrote none of the code, holding a record of requests against the promises. Earlier checks missed it, since the answers stay right and the committed round keeps rising.

**How it showed.** A file of other circuits began again at each launch, so one that outlasts an allocation never ended. A job whose first build had been resumed dropped a `build` line's build at each launch.

**Cause.** The launcher kept only the answers to points. A launch without a stored count made the job's own build, just to count it.

**Fix.** Answers to other circuits are kept too, with their refusals. A job that leaves its own build notes the need on which it was admitted, and later launches are judged by that.

**What failed.** Skipping the trial for such a job. That brought back [an older bug](B-a-folder-that-took-a-build-line-skipped-admission.md), whose test caught it.

**Cost.** Those answers take disk until the file ends.

**Still open,** with no attempt: an `operator`, `"check": true` and a stop in a pass's last step each repeat work too. See `tests/known_bugs/serving`.

**Tests.** `the_answers_to_other_circuits_are_kept_too` and `a_launch_without_a_count_keeps_the_build_of_a_line`, in `crates/cli/tests/end_to_end/points_files.rs`.
