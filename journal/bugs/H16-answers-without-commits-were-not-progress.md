# Answers without commits were not progress

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** Under `--no-commit`, a served job gave up at its eleventh fault, though it had answered new points between any two. Answers to other circuits did not count either.

**Cause.** Only a commit forgave failures.

**Fix.** The launcher tells its agent of the first line that it answers after each failure. Counting rank 0's answers would have been simpler. But a grown job's line takes many, which are asked again after a restart, so a crash in its last part would have gone on for ever.

**Cost.** One message after each failure.

**Tests.** `a_job_without_commits_builds_again_as_often_as_it_answers_a_line_in_between`, in `crates/cli/tests/end_to_end/faults/rebuilds.rs`.
