# An attempt that is shorter than its restore gets nowhere

The limit remains, but a restore is now [several times cheaper](../lazy-restores.md). What follows is from before that.

**Found by** the [independent check](../independent-check.md), in `evaluations-14001-0`, and again by a model that wrote none of the code.

**How it shows.** A job with 450 MB of plan and 170 MB of values is killed sooner than it can read those back. Ten attempts in a row gain nothing, and it gives up
with 75 at its last commit. On a busy virtual machine, new pages alone make a restore take anything from 0.08 to 1.8 s of CPU time.

**What was mended.** An attempt needs its restore, a step and a cut. [The cut is now far cheaper](H7-a-job-that-was-hit-often-crawled.md), and the ranks spend nothing
while it is committed. The trial passed unchanged at a load average of 45 to 65, with 10 kills and at most 2 attempts in vain. That is one run, and the restore is as it was.

**What was tried.** A sketch read the plan a stage at a time. One run each, at a load average of 65 to 150:

| kills after this share of an evaluation | with the whole plan | a stage at a time |
| --: | --- | --- |
| 0.08 | gave up after 1 round | gave up after 6 rounds |
| 0.2 | 17 and 26 kills | 7 kills, and once it gave up |

The values of the cut pass must still be read, so it only moves the limit. It would also put answers at risk: a cut of the solver's own that does not name the plan
drops the bytes that are yet to be read, and a resumed job would be admitted without knowing what its passes take. It was not taken.

**Why some limit must remain.** A step needs its state in memory. An attempt that ends before it has read that cannot take one. So the release's promise, which asked only for a step and its commit, was never true.

**Tests.** `tests/known_bugs/history/a_job_that_is_hit_often_gives_up.py` is expected to fail. The script beside it, which allows 20 kills, still does at times.
