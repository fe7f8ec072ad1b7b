# A second host's late points were dropped with status 0

**Found by** a model that wrote none of the code, following up suspects.

**How it showed.** Two tasks each piped points of their own into one job. The second's producer was slow, so that task answered nothing, warned, and exited with 0.

**Cause.** A host waited half a second for its own pipe, and took doubt for success.

**Fix.** It waits for the pipe's end, for up to `--timeout` without a byte, and judges what comes. If the pipe is still open then, it exits with 2.

**Cost.** A host other than the first whose pipe is left open ends a timeout later, and with 2. It needs `/dev/null` as its input.

**Tests.** `points_that_come_after_the_job_has_ended_are_judged_like_any_others` and `a_pipe_that_may_yet_bring_points_is_no_success`.
