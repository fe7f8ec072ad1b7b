# When to leave out a slow host

**The problem.** Every round waits for the last host. In `30f970d`, one slow host of six left 2 to 17% of the answers, where a destroyed one left 75%.
We first compared rules on a model, in `experiments/slow-hosts`, and then built the one by cost.
Later entries changed [the price of a move](price-of-a-move.md) and [how a link is timed](timing-a-link.md), and [added pauses, cuts and hung disks](sick-hosts.md).

## Three rules on a model

**The model.** 16 hosts run for an hour, in steps of a second. A host's busy time is its work times its *slowness*, which the leader sees with an error of 10%. A host that is left out
comes back after 300 s, and twice as long each further time. Hot keys give one host four times the work, change place every two minutes, and follow their ranks.
Noise comes in bursts that slow a host four times and last 4 s on average: on all hosts together once a minute, or on each by itself once in ten minutes.

| rule | leaves a host out when |
| --- | --- |
| by busy time | that is twice the median for 10 s in a row |
| by slowness | the same holds for its slowness |
| by cost | the time that it has cost, less the time that it has saved, adds up to a move out and one back, and to 10 s at least |

Each figure is the mean rate over five seeds, where 16 hosts with no noise at all give 1. In brackets are the moves that did not pay, of all moves in the five hours.

| case | a move takes | never | by busy time | by slowness | by cost |
| --- | --: | --: | --: | --: | --: |
| noise on all at once | 2 s | 0.86 | 0.86 (0/0) | 0.86 (0/0) | 0.86 (0/0) |
| noise on all at once | 20 s | 0.86 | 0.86 (0/0) | 0.86 (0/0) | 0.86 (0/0) |
| noise on each in turn | 2 s | 0.84 | 0.79 (52/53) | 0.79 (52/53) | 0.83 (12/13) |
| noise on each in turn | 20 s | 0.84 | 0.71 (53/53) | 0.71 (53/53) | 0.84 (0/0) |
| hot keys | 2 s | 0.25 | 0.20 (124/124) | 0.25 (0/0) | 0.25 (0/0) |
| hot keys | 20 s | 0.25 | 0.15 (124/124) | 0.25 (0/0) | 0.25 (0/0) |
| 10 times slower | 2 s | 0.12 | 0.85 (0/20) | 0.85 (0/20) | 0.85 (0/20) |
| 10 times slower | 20 s | 0.12 | 0.82 (0/20) | 0.82 (0/20) | 0.78 (0/20) |
| 1.7 times slower | 2 s | 0.60 | 0.60 (0/0) | 0.60 (0/0) | 0.84 (0/20) |
| 1.7 times slower | 20 s | 0.60 | 0.60 (0/0) | 0.60 (0/0) | 0.77 (0/20) |
| 10 times, 8 s in 10 | 2 s | 0.28 | 0.28 (0/0) | 0.28 (0/0) | 0.85 (0/20) |
| 10 times, 8 s in 10 | 20 s | 0.28 | 0.28 (0/0) | 0.28 (0/0) | 0.78 (0/20) |
| 10 times, for 20 s | 2 s | 0.91 | 0.91 (5/5) | 0.91 (5/5) | 0.91 (5/5) |
| 10 times, for 20 s | 20 s | 0.91 | 0.90 (5/5) | 0.90 (5/5) | 0.91 (0/0) |

**What it shows.**

- Busy time is the wrong measure. It takes the owner of a hot key for slow, and all 124 of those moves lose.
- The simple rule loses even with the right measure. It never sees a host that is 1.7 times slower, or one that recovers for 2 s in 10, as under a CPU quota or a busy neighbour.
  And long bursts of noise move a host ten times an hour.
- The rule by cost is the one to build. It is no longer than the others, and is worse only where a move is dear and the host is plainly sick: 0.78 against 0.82.
- No rule reaches "no move that fails to pay". With cheap moves, the rule by cost still made 12 needless ones in five hours, which cost about 1%. After ten seconds, a burst that is about to end looks
  just like a lasting fault. So a quick move and no needless move cannot both be promised. A limit on what needless moves cost can be.

## Measuring slowness

The model was handed each host's slowness. The product has to measure it, and a slow link makes both of its ends wait. Each agent takes a few figures over the last 4 s, and the leader holds them against the median host's.
Only the chosen ones were built. The others fell on paper.

| cause | option | verdict |
| --- | --- | --- |
| CPU | time spent queueing for a core | Ranks that share a core queue for each other, most of all on an heir. |
| | the longest that a thread was runnable, against the time that the host's work needs on its cores | Chosen. More work raises both. |
| link | TCP's own busy time or round trip | Delayed acknowledgements inflate both, on every link of a job that waits. |
| | a small ping while all of the host's ranks wait | Chosen. It queues behind whatever they wait for. The lower third of the trips leaves out a slow partner. |
| loss | packets sent again on the agents' links, without the worst link | Chosen, for the same reason. |
| disk | whether a call is under way, sampled with the ranks | Chosen. A host that has more to store earns an allowance while all write. |

A ratio alone does not say what the job loses. So the cost is capped by the share of the time in which the busiest sound host has no rank computing.

## What a move is worth

The leader lays the job out without the host, and counts the heirs' load against the gain. The model moved at 10 s. We took 15, and count only savings beyond a tenth, since a severe fault still moves within 30 s.
The price is paid by mild faults on few hosts. On four, a host with 5% loss left 56% of the answers, and was moved only after 48 s.

Three things that the model lacked each kept the slow host in the way:

- The commit before a move needs that host. It is now awaited only for as long as its work would take to do again, and 2 s at least.
- Every commit passes through the leader, so a slow leader resigns.
- Reports go back the way that directives came, so a slow onlooker passes directives on late, and nobody takes it as a parent.

## Results

[The figures](what-each-fault-cost.md#slow-hosts) are in the manual. The jobs had cores of their own, on a machine whose other cores had a load of 100 to 450. Old and new were run in turn, but the old only once.
An earlier build with 12 busy programs, not 27, gave 3.9 times the CPU time and resumed after 31 s.

| further case | result |
| --- | --- |
| 20% loss on one host of seven, and a slow disk on another | named after 7 and 15 s, and left out after 21 and 45 s. The loss hid most of the disk's cost. See [below](#a-second-look) |
| one of seven is short of CPU, and its partner is destroyed | It handed over the only copies, and was left out after 32 s. The rate was then 99% of that without both |
| the host that reads the points is short of CPU | It kept one of its three ranks. The rate rose from 30% of the calm one to 50% beside 12 busy programs, but only from 14% to 18% beside 27, since the kernel shares a core out by process. It now [gives up all](relaying-points.md) |
| `ising-200k`, whose rounds are tiny | CPU and loss were named after 9 and 8 s, and left out after 25 and 22. A link of 100 Mbit/s left 57% of the answers and was **not named**, probably because its queue stays too short |
| 23 bursts of noise in 200 s, of 4 s on average | Two bursts were named, and nothing moved |
| `zipf-9m` on four hosts that shared 16 overloaded cores, for 4 minutes | Nothing was named |

An hour of noise and hot keys was run only in the simulation. No run used a cgroup's quota for CPU or disk, or a hypervisor that steals time.

## Wrong guesses

- At first only the ranks' queueing counted. The independent check then starved a host whose job had next to nothing to compute, and the log blamed its link: the agent's own threads were what queued.
  They now count, and a ping's clock stands still while the agent queues.
- When two slow hosts kept each other's copies, the rest were too few, and the leader took both back. It now takes them back one at a time, and tries again after the first commit.

## A second look

**Two faults at once** were worse on a second run. The job resumed without the lossy host after 36 s, named the disk after 43, and had not moved it by 55. There were three causes.

- The loss silenced one link, and the log blamed its sound end, which had the higher number. A move waits for any other suspect, so that cost 7 s. Of two equal ends, the one that sends more packets again is now blamed.
- With one commit in ten seconds, the disk was nearly always idle. Its cost is now held against the time that the worse fault leaves the job. We do that for disks only, since the CPU figure of a nearly idle host is noise.
- Each host had to earn its own move. A host that has been named now joins one that is made anyway, if it would have saved the one restart of its return.

Together they gave 22 s for both, in one run. They were not timed apart.

**A slow `--interface`** was not seen, since pings took the agents' links, which go by name. The kernel's figures for the routers' sockets have the faults given above. So each agent opens three small connections over each
interface, with threads of their own, and reports its worst network. At 100 Mbit/s the job used to keep 36% of its answers and name nobody. It now names the host after 8 s, and runs at 95% of the rate without it after 30.

**A move was priced too low for a large job.** The price was three passes over a host's memory at 2 GB/s. But most of such a state lies on shelves, and it crosses the network: 4 GB at 100 MB/s take 40 s, where we reckoned 4.
The price now includes the stored bytes, at the best speed that second copies have reached in the attempt. The latest speed would be the slow host's own, and would shield it.
A move also waited for its commit only as long as the work since the last cut, though that cut may be a local save, which is lost with the host. Both were found by reading and shown in the simulation, not on real machines.

## Machines that differ by nature

The first run on 32 separate one-core machines had one fault each minute. Their speeds were spread over a factor of 2.5, and wandered. In twelve minutes, seven hosts with no fault were left out, three of them twice.
Two of those moves plainly paid: an answer went from 10 s to 4.9 without a host that took 5 times as long, and from 6 s to 3.2 without one at 3.5 times. The one that can be judged alone at 1.9 times did not: 4.4 s before, 4.6 after.

**The wrong guess** was that hosts are either alike or sick. A host's cost was held against the median, and every host above 1.5 times the median was taken to be gone too. But a round then waits for the next slowest.
No earlier test could show that, since the simulation had one fixed strain for all sound hosts. In `noisy_fleet.rs` the strains follow from speeds and from the layout. There the old rule gave 17 to 23 warnings
and 7 to 11 new attempts in ten minutes, much like the real run. The job did 76 to 83% of the work that it would have done with no move, though moves were taken as free.

There are two changes:

- **Against the next slowest.** A host that is short of CPU must be busy a quarter longer than any sound one, and costs only the difference. Heirs count with their own busy time.
  Holding each host against the very next one fell on paper: two sick hosts would hide each other. So all that stand out are judged as if they left together.
- **By results.** The leader compares the CPU time that the job uses in a second before a move and 20 s after it. A gain of under a tenth doubles the wait for the next move, three times at most.
  Rounds in a second would be the plainer measure, but a build's rounds differ too much.

Each figure is the work done against that with no move, as the mean of six fresh seeds of ten simulated minutes. In brackets is how often a host was left out in all six. Speeds are even from 0.4 to 1, and jitter by a tenth.
In the last two rows, one draw in forty is from 0.14 to 0.34. The first column is the new code with both changes switched off.

| speeds | neither | by results | against the next | both |
| --- | --: | --: | --: | --: |
| fixed | 1.03 (29) | 1.02 (26) | 1 (0) | 1 (0) |
| drawn anew each minute | 0.87 (94) | 0.88 (64) | 1 (0) | 1 (0) |
| some very slow, for ten minutes | 1.46 (71) | 1.46 (62) | 1.42 (16) | 1.42 (16) |
| some very slow, for a minute | 0.99 (145) | 1.03 (112) | 1.10 (34) | 1.10 (30) |

The first change does nearly all of it. The second stays as a guard against costs that the model lacks. The last row's worst seed gave 0.93, since a host may recover just after its move. So some moves still fail to pay.
A host at a tenth of the usual speed is given up after 19 s, against 20 before. None of this has yet run on separate machines.

| also in that log | cause | now |
| --- | --- | --- |
| a slow disk was moved, but never named | Only eight hosts are named at once, and seven places were held by hosts on probation. | The oldest of those gives way. |
| 20% loss was left after 40 s | It cost about 58% of the time, and a tenth of the time was taken off the saving as noise. | A saving of over half counts whole. In the simulation such a host leaves within 31 s. |
| a link of 100 Mbit/s was not named | It cost next to nothing: 4.7 s for an answer, against 4.4 to 4.9 just before. | the same |
| the first host stayed out for 600 s, not 300 | A leader that resigned began every probation again. | It hands on what is left of each. |
| each restart repeated who was out | | Only changes are told. |

The new simulation also took a lossy host with a core at half speed for one that is short of CPU. Its 16 ranks queue at the same time, so the sum of their waits made it seem always busy.
That sum is now capped at three times the busiest thread's share. The first cap was the time in which any rank computes, plus that thread's. It passed the simulation and lost on real processes, whose ranks mostly queue
while they exchange: a starved host's cost fell from 86% to 67%, and its move came after 29 s in one run and not within 50 in another, against 25 s before.
With the present cap, the job resumed without that host after 23 s, against 26 and 27 for the old rule. The new build had debug checks, and the old had none. The table of seeds above was made with the first cap.
