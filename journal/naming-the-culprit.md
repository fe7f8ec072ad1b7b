# Naming the culprit from evidence, not from waits

**The problem.** When one rank stops, thousands wait. The user needs the one, and a rank that merely computes must never
be blamed.

The obvious design follows the chain of waits to its end. But the end of a chain is a busy rank as often as a faulty one,
so it needs other evidence anyway, and that evidence is enough by itself: an exit status, a suspended state in `/proc`, a
silent machine. Waits serve only two cases that have no other sign:

- **Two machines cut apart that both reach the leader.** An agent whose rank has made no step for a beat opens a link to the
  awaited rank's agent. Silence there is the evidence. It keeps that link wanted after the attempt ends, or the next attempt
  would run into the same cut and use up the restarts. With one direction dropped by nftables between two of four machines
  and a 2 s timeout, the pair was named 2.5 s after the cut, and the job went on without one of them 2 s later.
- **A cycle.** Three things look like one and are not: a rank just woken from a stop, TCP backing off after a cut has healed,
  and a rank starved of a core. So a cycle counts only among sleeping ranks, a whole timeout after the last suspect.

A machine that loses the leader cannot tell which of them is cut off. It says nothing until a new leader has counted who is
left, and a leader in a minority names itself. An agent that finds a gap in its own clock forgives all silence in it.

## A deadlock made of two true reports

On a crowded machine, a healthy job once ended with "rank 2 is deadlocked: it waits for rank 0, which has finished". Load
looked like the cause, but the schedule needs none. Rank 2 waits for longer than the timeout, because another rank computes.
Then rank 0 sends its last frame and finishes. Its machine looks and reports, while the leader still holds the other machine's
report from before. Each report was true when it was made. The leader's beat must fall between rank 0's end and the job's,
which load makes likelier. So does any solver that writes its output on some ranks only: with the other ranks working on for
a second, 5 of 6 runs on real processes ended in this verdict.

A cycle never had this flaw: each of its waits must be a timeout old, and reports are at most three beats apart, so all the
waits held at one moment. Having finished was the only fact without an age.

| option | verdict |
| --- | --- |
| Ask for one more report from the waiting machine | A frame that TCP is still resending would yet look like a deadlock. |
| Confirm every verdict a timeout later | Doubles the time to name a true cycle. |
| Count a rank as finished a timeout after the leader first heard so | Chosen. Cycles are named as soon as before. |

Two more holes came from the same reading, and neither was seen in a run. A leader that wakes from a pause takes its old
reports for fresh, and could join one with a new one into a cycle; its waking now counts like a suspect. And the check for a
starved rank read the state of the process's first thread, which sleeps if the solver runs on another; a rank now shows the
id of the thread that waits. Looking at all threads was rejected, since one spinning pool would hide every true deadlock.

`protocol/blame_tests.rs` feeds the leader both false schedules. Before the fix, both ended in a verdict. Two fault
tests run the first schedule, and a true wait for a finished rank, on real processes.

## Leaving no process behind

| option | verdict |
| --- | --- |
| `PR_SET_PDEATHSIG` alone | Misses a wrapper script's children. |
| A keeper process that kills the group | One more process, which can itself be killed. |
| A pipe that each rank opens with `O_ASYNC`, SIGKILL as its signal and its own group as owner | Chosen, with the first as a backstop. |

When the agent's end closes, for whatever reason, the kernel kills every group in one stroke. That is also how an attempt
is ended, so no rank lives long enough to report a partner's death.

A process descriptor for each rank would be a fourth file a rank, 16,384 of a limit of 20,000 at P = 4,096. Instead each
thread that starts ranks waits for its own children with `__WNOTHREAD`, which also leaves alone the other children of a
program that embeds the agent.

## A hung disk, and a firewall

Every call on a machine's folder is counted as it begins and returns. If calls are under way and none has returned for a
timeout, the machine is named. Syncs are counted apart: at first they were not, and under `--commit-every` the writes that
the page cache still took hid a hung sync until the ranks were 256 cuts ahead. Timing the disk thread's jobs was rejected: a survey of a large commit rightly takes
minutes, and the threads that drain ranks can hang too. The attempt is not ended. One sync of gigabytes on a slow disk looks
the same, and a restart would throw that commit away, queue behind the same call, and do so again each time.

Ranks behind a firewall showed as a cycle of waits. But a rank answers calls in every wait, so a call to a waiting rank on
another machine can stay unanswered only if the network drops it. That is now looked for before cycles are.

## A starved agent, and a dropped frame

With 128 ranks to a core, agents were silent for seconds, and a run's log said 7 to 44 times that a machine was cut off.

| option | verdict |
| --- | --- |
| Raise the priority of the agent's loop | Needs a privilege that most users lack. Not built. |
| Lower that of the ranks | They would lose to other work on the host too. Not built. |
| Mention a silence only after 5 s, or a third of the timeout | Chosen. `zipf-90m` on 256 machines and 16 shared cores had no such line at a load average of 500, and three at 2,100. A true cut is mentioned 3 s later than before, and named as soon. |

If the network drops the link between two ranks and not those of their agents, the ranks' waits form a true cycle.

| option | verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` on the ranks' links | It also ends a link whose reader merely computes for long. |
| Ranks wake on a timer and ask their sockets | A cost in every wait, and a rank that has finished no longer looks. |
| Agents read `/proc/net/tcp` whenever a rank has waited long | The kernel lists every socket, and a long wait is common. |
| The same, only for the links of a cycle that is halfway to its verdict | Chosen. A deadlock is named as soon as before. |
