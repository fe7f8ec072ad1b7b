# A second host's late points were dropped with status 0

**Found by** a model that wrote none of the code, following up suspects.

**How it showed.** Two tasks each piped points of their own into one job. The second's producer was slow, so that task answered nothing, warned, and exited with 0.

**Cause.** A host waited half a second for its own pipe, and took doubt for success.

**Fix.** It waits for the pipe's end, and judges what comes. If the pipe is some program's standard output, it waits up to `--timeout` without a byte, and then exits with 2.
A pipe that a starter or a driver has merely left open gets 10 s, and then a warning and 0. Its holder gets an error if it writes later.

**What failed.** At first every pipe that stayed open gave 2. That broke drivers which start all hosts alike and close only the first one's input, as the manual allows.

**Cost.** A host other than the first whose pipe is left open ends up to 10 s later.

**Tests.** `points_that_come_after_the_job_has_ended_are_judged_like_any_others` and `one_that_a_program_still_writes_to_is_no_success`.
