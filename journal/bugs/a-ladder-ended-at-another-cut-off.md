# A ladder ended at another cut-off

**Found by** models that wrote none of the code. Both ways were known issues of `6feeafd2`.

**How it showed.** `--fit` gave the right answer for the cut-off that it named, but not that of an undisturbed run:

- A rung was interrupted six times. It then went on from its commit, with a warning, and its smaller peak moved the later cut-offs.
- A host with less than `--memory` replaced a lost one. The ladder went on with less, and with no warning.

**Cause.** The next cut-off follows from a rung's peak and from the budget. In both cases the ladder lacked one of those, and went on with a guess.
[The earlier fix](W27-a-lost-host-changed-the-answer-of-a-ladder.md) asked whether a *fault* had left the ranks short, which nobody can tell once all hosts are there again.

**Fix.** The ladder does not guess.

- A rank of an unfinished ladder that has less than `--memory` fails at once for memory, whatever the reason. The leader already knew what to do then: share out the ranks by room, call on spares, wait for a host, or refuse.
  It took a budget within 1/32 of the best for the best, since free memory is rough. It no longer does so for `--memory`.
- The sixth interruption stops the job with 75, after a commit that gives the rung its repeats back. A rung that plainly ends the ladder still finishes from its commits.

That deleted the noted state and the return to it, one reduction in each attempt, and the leader's mark on layouts that a fault has shaped. A folder that has such a noted state goes back to it as it is opened.

**Cost.** A `--memory` that the hosts lack is refused, where it meant all that they have. A ladder that would reach its own cut-off on less now waits for a lost host too. With `--within` nothing changes, since the clock steers such a ladder anyway.

**Options that were not built.**

- *Each launcher refuses a budget that its own ranks cannot have.* That also turns away a small host whose ranks the others could take, and misses a Rust solver that calls `fit`.
- *The repeats count anew at each launch.* Launches that are all shorter than a rung would then begin it for ever, and none would say why. Now every sixth does.

**Wrong guess.** I expected to need the budget as the job's declared need. But that is stored with the job, and would have barred a new build under a smaller `--memory` later.

**A race.** The log named a repeat before the commit that counts it, so a kill between the two showed six repeats for five. The new test found that in two runs of five. The notice now follows the commit.

**Tests.** `a_rung_that_is_interrupted_again_and_again_stops_the_job_and_keeps_the_bits` and `a_ladder_keeps_its_bits_if_a_smaller_host_replaces_a_lost_one` replace expected failures.
`a_ladder_is_refused_a_budget_that_its_hosts_lack_unless_it_has_ended` is new. The test that a ladder goes on without a lost host has gone with that behaviour.

## A second model's check

It hit a ladder of eight rungs 52 times in five runs, by killing ranks or everything, and with SIGTERM. One run stopped with 75 and named its rung. All ended with the cut-offs and the value of an undisturbed run.
It then resumed a stopped ladder on hosts of six sizes around its `--memory`. The three that were too small refused it with 3 and kept its state, and the others gave the same answer.
