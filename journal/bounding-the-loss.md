# Bounding what a crash can lose

## The problem

A crash should lose at most 10 s, unless that would cost over a tenth of the run. The pacer only predicted how long a
commit would take, with 1 s to spare. Short of CPU or disk, jobs had 12 to 57 s at risk, and nothing said so.

## Options

| option | verdict |
| --- | --- |
| More slack in the pacer | Healthy jobs would commit more often, and no slack helps once a commit takes 5 s. |
| The agent holds its board when time is up | A starved agent is late with that too, and it would stop ranks that have yet to cut. |
| Each rank counts its own time, and waits at a safe point | Chosen. The safe point reads the clock anyway. |
| The same, however slow the disk | Built first. With commits of 30 s a job would run for a quarter of the time, so the leader now waives the bound. |

## What the simple version gets wrong

- **Most ranks never see the wait.** They are blocked in a round by one that waits. If they counted that time, each commit
  would leave them overdue, and the job would crawl at two steps a commit. So the count stops at the limit.
- **A cheap cut.** A rank that has made it waits, while one that is short of it cannot know that it is near, and waits
  too. The leader then orders a cut at any safe point, which sends the second on. I first did that only for an order that
  was under way; a seed of the simulation hung on a cut that nobody had ordered.
- **Waiting right after the cut** would save a step of loss, but a solver with steps of 20 s would pay for each whole commit.
  Ranks wait at the next safe point instead.
- **Requests.** Only rank 0 knows that the job is idle, so the leader adds that time up, and the boards show it.
- **Uneven safe points** make a rank wait for a cut that needs its help. That is named as a deadlock, or ended by the waiver.
- **A waiver that ends when time has been saved up** would cost a slow disk a tenth for ever, and never keep the bound.
  Only prompt commits end it.

## A stalled disk

Waits for a disk that was named as stalled first counted toward the waiver, as for the slowest of slow disks. The
independent check found that the manual said otherwise. Running on gains time if the disk comes back, but a job that says
that it is waiting should not be piling up work that nothing can store. So those waits are now excused like any other for a
named fault. A disk that is only slow still earns the waiver, from the part of each wait before it is named.

The simulation's test of the waiver had relied on the old rule, with a hang of 60 s and a timeout of 1 s. It now has the
default timeout, and a second test holds the ranks to waiting with the short one. Its first draft wanted that of every
seed, but in one a slow rank reached the cut after 13.6 s, and the waiver was earned before the disk had been tried.

## Figures

`ising-91m` on 16 idle cores with `--dir`, four runs of each in turn: 30.3 s before (29.1 to 37.0) and 29.3 s after (28.9
to 29.5). No rank waited.

`benchmarks/scale.py growth`, single runs. "Before" had 32 cores; the others had 16 that were shared with other work, at
a load average of 200 to 500. Those runs had no waiver yet.

| job | P | most at risk before | after | waited | whole job |
| --- | --: | --: | --: | --: | --: |
| `ising-91m` | 512 | 15.5 s | 9.8 s | 2.1 s | 84 s |
| `zipf-90m` | 512 | 12.5 s | 9.9 s | 0.5 s | 54 s |
| `zipf-90m` | 4,096 | 19.9 s | 10.3 s | 26 s | 253 s |

With the waiver, `zipf-90m` at 512 had 9.9 s at risk and waited 1.1 s. At 4,096, with a load average of up to 2,100, the
waiver came after 25 s and 37 s were then at risk, though its notice had said "11 s or more". That job was short of CPU
more than of disk, and waiting frees the cores for the commit, so the waiver may have saved it little. The leader cannot
yet tell the two apart.

The benchmark takes the logged waits out of the clock, but only as far as the job's status stood still.
