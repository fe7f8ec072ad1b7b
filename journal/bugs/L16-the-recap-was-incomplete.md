# The recap was incomplete

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** After a new build, an oversized line ended the job with 3 in place of getting an error. And the answers that `94b79f1` had stored lost their `"earlier_rules": true`.

**Cause.** The recap had only the bytes of the notes. Ranks take a job with notes to be admitted, but they looked before the recap had come, and so began a trial, in which no line can be refused.
The mark of the oldest answers lay in another region of the commit.

**Fix.** The order that restores the notes ends the trial, which also mends recaps that are already stored. A new order carries the mark.
Writing the old records anew with their marks would have moved the offsets by which the launcher and the ranks agree on the notes.

Ending the trial was not enough, though my first test passed. An agent dropped any refusal while its recap was unanswered, and only rank 0's agent ever sees the answers. So the job still ended if another host ran out first.
Agents now go by the number of the refused request.

**Cost.** None. A mark that `396046d6` has dropped cannot be found again, since `30f970d` wrote the same records under today's rules.

**Tests.** `a_line_that_is_too_large_gets_only_an_error_after_a_new_build_too` and `an_upgraded_job_builds_again_in_a_common_folder_and_keeps_its_marks`, in `crates/cli/tests/end_to_end/faults/rebuilds.rs`.
