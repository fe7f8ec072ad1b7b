# Faults in a restore used up the restarts

**Found by** a model that wrote none of the code. It was a known issue of `6feeafd2`.

**How it showed.** A served job with one copy had a rank killed after each 8% of an evaluation's CPU time. All eleven attempts began at one round, and it gave up.

**Causes.**

1. Such a job [reads its whole plan](L18-a-waiting-job-did-not-save-again-what-it-had-lost.md) before its first line, so that it could save that again while it waits. It did so even with a point to answer, and again before each answer.
2. All failures with no progress between them counted alike. A large job's restore is long, and eleven hosts that are rebooted in turn ended it.

**Fix.** Rank 0 can now ask its launcher whether a request waits, and gets the answer at once. The plan is read only when none does.

Beyond the first failure, a host's first fault uses up no restart. Crashes and deadlocks all count, since they are the solver's wherever they happen.

**Numbers.** The same job now answers, after 21 kills. That is one run of each build, on a busy machine.

**Cost.** A resumed job makes one round trip to the launcher and one broadcast at each commit, until it has read its plan. A job whose ranks are killed on ever other hosts makes up to 127 more attempts before it gives up.
Hosts are told apart modulo 128, so that the set has a fixed size in every directive.

**Options that were not built.**

- *The agent remembers an unanswered request.* It does not know one that waits in the launcher, so a kill between two points would bring the whole read back.
- *An empty request after a beat of waiting.* It makes a commit, and ends the sparing of a resized job's old one.
- *`--max-restarts` for each host.* 256 hosts could then fail 2,560 times.

**What remains.** An attempt must still outlast [its restore, a step and a cut](H7-an-attempt-shorter-than-its-restore.md). If the points come from another host's launcher, the plan is read as before.

**Tests.** `a_served_job_that_has_a_point_to_answer_resumes_without_reading_its_plan` failed without the fix. In the simulation, `faults_of_different_machines_during_a_restart_use_up_one_restart` catches `CountEveryFault`.
