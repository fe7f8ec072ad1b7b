# Judging a save

**The problem.** Testers dropped a whole build in thirteen ways without losing more than parity promises to outlast. Each way went through another rule that took a save for cheap.
No promise about commits was broken, so the simulation had seen nothing. It now holds each start against the last settled save, and that failed in 155 of 160 seeds.

## The rule

An attempt surveys its saves, newest first, before it changes any folder. For each that it passes over, it notes who might still hold the rest. Once it knows what it could go on from, it knows what that would lose.

| a holder that | in a running job | at a launch |
| --- | --- | --- |
| is heard, though left out | lends its ranks and its parity, with no deadline | the same |
| is silent, cut off, or on a disk that hangs | is waited for as long as the lost work took, and at least `--timeout` if that reaches behind the parity | is waited for like any host that the job needs, and then the job exits with 75 |
| cannot read a file | the same, but behind the parity the job exits with 75 | 75 |
| is not in the list | was replaced by a join, and is gone | 75, with its name |
| is here, and lacks the bytes | has lost them | the same |

The forecast that sets the patience within an attempt only saves a restart. If it is too low, the survey still waits.

## What was weighed

- **Judging in the gathering, from reports.** That spares an attempt and a survey, but only a survey knows what is damaged or unreadable. Two judges would disagree, which is how these bugs arose.
- **Going on at a launch after the same wait.** A requeued job with one dead host would then need nobody. But a launch has not seen that host fail, and hosts boot late. So it stops, and says how to go on.
- **Keeping the seconds in memory.** That needs no new format. But after a relaunch the job would not know whether it holds ten seconds or ten hours, and could never take a dead host over.
- **Storing the holders' numbers.** Folders are renumbered when the list is reordered. All names in every folder would be 80 KB a save on 4,096 hosts. Each folder notes the next eight, so a majority names every holder, unless more than eight in a row are missing.
- **A deadline for a slow lender, priced by the work at stake.** The job chooses that move, so it must not lose by it. Where parity can rebuild the slow host's ranks, it is not asked at all.

## Wrong guesses

- The wait was first just the lost work. Two of the testers' scripts then still failed: their builds had taken 8 s, and they paused hosts for 20 s under `--timeout 10min`. A user who gives that timeout means it, and building again has the same floor.
- A folder whose index was of a later attempt seemed to prove that a save had been dropped. That is so for a resize. Under parity it is true of every covered save after one restart. The proof now also needs that those folders have no cover of it.

## Found on the way

The simulation's schedule shifted, and showed that a slow host's count of futile moves was wiped whenever a beat fell within the short attempt without it. The job then tried the same move again too soon. The count now goes only once an attempt without that host has carried the job.
