# A lost machine should cost seconds

**The problem.** With default options a silent machine stopped all answers for 32 s, and the leader for 62 s: its successor
counted the silence afresh. On 256 real machines the restart also named a healthy machine, which "reaches 75 of the 255
others". A take-over is safe at any time, so the wait was pure cost.

## How long to wait

| option | verdict |
| --- | --- |
| A shorter default `--timeout` | It is also the limit for suspended ranks, deadlocks, late hosts and giving up, where haste does harm. |
| Ask the silent machine's kernel, by a TCP handshake | Tells a busy machine from a dead one, but a frozen one answers too, and must be taken over as quickly. |
| A fixed 4 s | Agents had been seen silent for seconds at 128 ranks to a core, and a job of 100 GB a machine should not restart for a hiccup. |
| A detector that fits a distribution to the beats | Beats are regular until the moment that they are not, so the fit says little about the tail. |
| The longest of 4 s, the cost of a restart, and twice the longest recent silence that ended | Chosen. |

4 s is what a limit of 10 s leaves after a lost evaluation and a restart. The first draft learnt from every silence that ended. Then
a machine that was frozen for 15 s and thawed would have raised the wait to the timeout for minutes. A silence of twice the
wait shows that acting was right, so it now teaches nothing.

Acting early is pure loss where the others cannot go on: the attempt is thrown away, and the job waits all the same. The first
version checked that at the moment of acting, and the simulation failed it: as a 2 against 2 split heals, three machines hear each
other a few milliseconds before the fourth, and take it over. The condition must now have held for three beats.

## The leader

| change | what it gains, in the simulation of 256 machines |
| --- | --- |
| The successor inherits when its predecessor was last heard, who was away, and the wait | One wait in place of two: 4.6 s, where another machine's loss takes 4.2 s. The rest is a beat. |
| A machine that hears a lower one lets that claim the lead first | 81,000 messages in place of 108,000, and 0.2 s at 1 ms a message. |
| A new leader blames itself only after the timeout, and once nobody has arrived for three beats | The right culprit when 176 machines answer it 1.9 s late. |

The guess was that the wrong blame came from a storm of 255 claims. The simulation was given a cost for each message, and at up to 1 ms the storm
still never made a successor blame itself. What does is any delay of over 1.2 s in hearing a majority, whatever its cause,
so the test holds machines back outright. At 1,000 machines a leader's loss takes 5.0 s and another's 4.8 s.

## Progress under constant faults

A rank that was killed every 3 s let no commit through, since the first came after 9 s. The first cut after a restart now comes after
1 s, and sooner with each failure in a row. Cutting at once was rejected: it would save nothing, and delay the first answer.

On 32 real machines those early cuts proved dear: a cut in mid-replay of `ising-91m` takes 1 to 3 s, and the evaluation after a
restart took 17 to 18.5 s where others took 13 to 16. So a job hurries only if its cuts are cheap, or its last attempt was short.

`--max-restarts` forgives all failures at a commit, but not at any commit. A solver that commits its result and then crashes in printing it commits
again each time that it resumes, perhaps after a reduction, and would restart for ever. So after a solver's own crash the commit must lie over four safe
points on. That kills needed a guard too was seen only in a log from real machines, where "resumed from round 1130" was followed by
"committed round 1130".

## Hosts in another order

A folder is named for its machine's number, so a swapped host found none, and intact data was called lost.

| option | verdict |
| --- | --- |
| Refuse, and give the right order | Batch systems choose the order. |
| Read the other folder in place, as an inherited one | A crash before it is removed leaves a stale folder, which looks sound once the hosts are swapped back. |
| Rename it | Chosen. No folder is counted twice, and recovery fetches what a machine lacks anyway. |

Two hosts that share a disk must not take each other's, so a folder notes its host's name. A host with *another* list than the rest claimed a
number that was taken, and the agent that had it was called dead. The list is now among the terms that links compare.

## Where the seconds go on real machines

`ising-91m` at P = 512 on 32 one-core machines, with evaluations of 6.4 s, from the job's log:

| part | a rank is killed | a machine is frozen |
| --- | --: | --: |
| noticing | at once | 4.2 to 4.8 s |
| new ranks, the promise, checking every byte, and fetching | 0.3 to 0.5 s | 3 to 4.4 s |
| reading the state back, and the solver's first commit | 0.5 s | 0.5 s |
| the evaluation that is lost | 1 to 5 s | up to 6 s |

The fetch was a surprise: only 16 ranks had moved. But buddies were paired by their place among the members, so every machine
after the lost one had a new buddy, and copied its whole state. Pairs now stay, and only the lost machine's ranks and its buddy's
are copied. That was measured only on 256 machines, where each holds an eighth as much: the fetch took 0.7 s. All of those still leave one machine, three times its own state. Resuming before the second copies are whole would cut that to a
third, but a commit could then not follow until they were; it is not built.

**Rolling back in place was not built either.** It would spare survivors the second and third rows, which is under 1 s of
a gap of 5. It cannot spare them the rollback itself, since the dead rank's state exists only at the commit. And every solver
would have to unwind out of a round and restore over live state, where now a new process does that for nothing. The lost
evaluation is what counts, and it shrinks only with the evaluation: a cut in mid-replay takes 1 to 3 s here.

The first plan for measuring struck one machine every 41 s, ten times over, and got one restart. The machine was never back for the 30 s
after which it is given its ranks again, so nine of the faults hit a bystander. That shows that a flapping machine does not make the job
flap, but it is why the figures rest on so few faults.
