# Building again when both copies are lost

**The problem.** On 32 real machines, destroying 20 and 21 ended the job. [Pairs that lie far apart](placement.md) made that rarer, but two hosts of one pair can still fail within one take-over.
The job then waited five minutes and stopped, though a bundled job's state follows from its job file with the same bits.

## When to give the commit up

| option | verdict |
| --- | --- |
| Always, after `--timeout` | Two hosts that reboot, or start a minute late, would wipe out a week of evaluations that nobody has seen yet. |
| Keep finished evaluations on every machine | They are dealt out over the ranks because they can be large. |
| After `--timeout` if the job serves points. Otherwise after as long as it has run | Chosen. A serving job has given its answers, so it loses only a build. For any other, waiting as long as redoing would take costs at most twice the better choice. |

No commit records how long the job has run. So a job without `--points` builds again only if its launch saw round 0, and if that wait is shorter than the one after which it stops anyway.
A long job therefore stops as it did before, with its commit untouched.

## Grown steps

A job with no gradient can grow, and its steps do not follow from the job file. They are dealt out over the ranks too, but machine 0's launcher has a copy, which it sends again after any restart.
I first thought that this was enough. It is not: the ranks commit while they propagate, before the launcher's next order brings the steps. A crash then leaves a sound folder that has never grown.

| option | verdict |
| --- | --- |
| The launcher writes them to a file | That is one copy, and its loss goes unseen. |
| Save the new work beside the old commit, as a resize does | The old commit lacks ranks, so it lacks steps too. |
| Every machine appends each step to a file of its own | It costs a sync for each step on every machine, and hosts that were away have other ends. |
| The record that starts the job anew carries a *recap* | Chosen. |

The recap is a list of requests. The leader asks machine 0's launcher for it, and every member syncs it before its ledger. Each later attempt passes it on, until a commit has been made.
Rank 0's agent plays it to the ranks before any other request, and they pass no safe point meanwhile. So every commit has all steps, and the library needed no change.
The launcher gives no recap between an answer and the moment at which it has taken that answer in.

A new launcher has no copy. So [a few ranks keep the recap too](bugs/N8-grown-steps-were-lost-with-a-pair-at-a-launch.md).

## Hosts that return

Their folders know of a reported commit that the new line leaves out, which is also how two histories look. They were turned away, and the next launch was refused.
The ledger now has the counter of the attempt that built again, and earlier commits are no evidence of another history.

Going back under `--accept-loss` moves the fence, and at first so did this. The pair that was away then had no votes, and an end-to-end test that lost one more disk could not resume.
No voter changes here, so the fence now stays, as in any take-over.

## Checks

The simulation's cases were written beside the code. With building again switched off, five fail. Without passing the recap on and without the counter, four do.
Of 7,400 random schedules, 2 failed because hosts that were launched again after the job's end built it once more, which the oracle took for an early success. The oracle now holds each success against its own attempt, and the schedules go on past that end.

## Smaller changes

- **Back-off.** Ten restarts could be used up in a second. The first three stay free, since they find a sick host. The rest take about 18 s together. One machine has no back-off, since the cause there is most often
  a bug whose author is waiting.
- **Slurm's topology.** Each task knows only its own switch, so hosts report it and the leader gathers the racks. `scontrol` on a thousand hosts at once would load the controller. The layout carries the racks,
  so that a new leader keeps the pairs. This was tested with Slurm's variables, and not under a real Slurm.
- **Where lost copies lay.** No record says that. The error used to name a rank's usual folders, which is wrong after a take-over. It now names those that are empty, damaged or put back.
