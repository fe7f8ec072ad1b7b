# A propagator's move can outgrow the budget

**Found by** a model that held the manual against the brief. It is still open, and the fifth promise names it.

**How it shows.** A solver's first build is accepted, and rounds are committed. It calls `move_to`, the new build does not fit, and the job stops with 3.

**Why it cannot be refused at the start.** Take two programs that make the same calls until their first evaluation has returned. One then ends, and the other moves to a point with more terms than any budget holds.
The library has seen nothing that tells them apart, so it accepts both or refuses both. The only bound for all points is the build with no cut-off, which would refuse nearly every real job.

**Why the old build does not serve on.** The program has asked for the value under the new point's pairs, and the old build's would be a wrong answer. So the call must fail, and it does, with the budget's error.
Keeping the old build while the new one is made would give every move the memory of both, so descents that fit today would stop. That was not built.

**What was tried.** [A patch](../../experiments/refused-moves) treats a later build like a `build` line. The rank that runs out names the build, the ranks start again from the last commit,
and the call raises `BudgetError` at once when the program comes to it. In its first form, the program caught the first error itself, before the launcher had heard of it, and the job ended with 1.
The rank now reports it first. The test's program was run at P = 2 on one machine, with four moves, of which two do not fit in 80 MiB:

| run | result |
| --- | --- |
| It catches the error. | Status 0 after two restarts. The two moves are refused, and the others have the right values. |
| The same folder again | The same output, but both moves run out again, and finished builds are made again. |
| That folder with 1 GiB | Status 0, with four values: the resumed program takes another path than the one that committed. |
| It does not catch the error. | Status 3 after commits, as before. |

**Why it was undone.** The refusal is in no commit, so a program's path depends on the launch. Storing it takes a new region, and passing it to the ranks takes a new message, for which the patch has a variable of the environment.
An agent that starts later does not know of it, so its ranks would part from the others. That is from the code: it was not run on several machines or under faults. And a program that does not catch the error still stops.

The job keeps its finished evaluations, and more memory resumes it. A driver that wants to go on without a build has `PauliJob.rebuild` and `minimize`.

**Test.** `test_a_move_that_does_not_fit_stops_the_job_and_more_memory_resumes_it` in `python/tests/test_propagator.py`. The one after it is expected to fail.
