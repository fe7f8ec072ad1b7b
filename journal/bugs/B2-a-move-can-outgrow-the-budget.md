# A propagator's move can outgrow the budget

**Found by** a model that held the manual against the brief. It has no fix, and the fifth promise names it.

**How it shows.** A solver's first build is accepted, and rounds are committed. It calls `move_to`, the new build does not fit, and the job stops with 3.

**Why it cannot be refused at the start.** Take two programs that make the same calls until their first evaluation has returned. One then ends, and the other moves to a point with more terms than any budget holds.
The library has seen nothing that tells them apart, so it accepts both or refuses both. The only bound for all points is the build with no cut-off, which would refuse nearly every real job.

**Why the old build does not serve on.** The program has asked for the value under the new point's pairs, and the old build's would be a wrong answer. So the call must fail, and it does, with the budget's error.
To let a program catch that and go on, one of these would be needed:

| way | what it costs |
| --- | --- |
| Keep the old build while the new one is made. | Every move takes the memory of both, so descents that fit today would stop. |
| Restart from the last commit, and fail that call at once when the program comes to it again. | It is what `--points` does for a `build` line. A program that does not catch the error still stops with 3, so the exception would stay. |

Neither was built. The job keeps its finished evaluations, and more memory resumes it. A driver that wants to go on without a build has `PauliJob.rebuild` and `minimize`.

**Test.** `test_a_move_that_does_not_fit_stops_the_job_and_more_memory_resumes_it` in `python/tests/test_propagator.py`. The one after it is expected to fail.
