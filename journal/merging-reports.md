# What an idle leader costs

**The problem.** Every host's report reaches the leader at every beat. In `30f970d`, the leader of an idle job on 256 hosts took 8% of a core. The aim was 2%, with no deadline or blame getting slower. It now takes 1.7 to 2.0%.

**The profile.** I expected the cost to be in reading the reports. But 74% was the agent's own code, most of it the leader's step, which goes over all reports and ran each time that one came. The kernel took 21% for the agent,
and the host's own router 4%.

256 launchers ran on one loopback, with one rank each and a job of four gates that waited for points. Each figure is the CPU time of the leader's launcher and agent over 5 s, as a share of a core.
They are test builds, run in turn but for the first run of the last row. The machine's 32 cores were shared, with a load of 60 to 170.

| design | three runs | verdict |
| --- | --- | --- |
| A step for each report | 9.4, 11.7, 12.0% | |
| The leader rests between beats | 4.1, 6.1, 6.1% | Chosen |
| Its neighbours hold reports with no news until their own beats | 4.2, 4.5, 4.3% | `experiments/held-reports` |

**Resting.** At a beat, the leader looks whether the job is idle, nobody is suspect, and no member's silence can reach a lull before the next beat. If so, it takes no step for a report that repeats the last.
Any news ends the rest at once. So no deadline of a fault moves, and no message changes. Without the conditions on silences and suspects, `its_deadlines_for_a_silence_do_not_wait_for_a_beat` fails.
Of what is left, 45% is the kernel's work for the agent, which still gets 640 reports a second. A busy job gains nothing.

**Holding.** Each report says how long it was held, so a take-over comes on time. But the leader cannot suspect a host until a beat later than before, and the rules of blame lean on that moment. The simulation found two faults:

- A silent host was not yet named 2.1 s after its loss.
- When a host's links fell silent one by one, a sound partner of it was named (seed 76 of `a_machine_whose_links_fall_silent_one_by_one_is_the_only_one_named`).

Two of my guesses were wrong on the way. A relay cannot tell news by comparing with the last report that it saw, since the tree changes with every directive. And an idle job's reports are not equal from beat to beat:
the ages of waits grow, and the leader's own figures come back in them.

## Napping

With the leader at rest, a fifth of its time was in the scheduler, and the rest was spread thinly. Each report woke it, and found its caches cold. So a resting leader now reads its links only every 50 ms,
though a request still wakes it at once. No message and no rule of blame changes. Optimised builds took 4.4% of a core before and 2.2% after, in one run each at a load of about 120.
Any other agent takes 0.9%, which merging could not lower.

## The routers' beats, and a busy leader

A new profile put 27% of the idle leader's time in its router, which sent a beat on each of 33 links and woke for each that came, and a fifth in copying reports to compare them. I removed the copies first, and could measure no gain.
Now the routers of an idle job beat an eighth as often. They still find a link that acknowledges nothing, and keep it open through a firewall. One that is silent behind a proxy is found when work comes.

A busy leader took a step for each report, and a step reads all reports. On a thousand one-core machines that would have left the leader's own ranks little. It now lets reports gather for a millisecond for each 64 machines.
It goes on reading its sockets meanwhile. A nap would have lengthened its own round trips, and had it named for a slow link.

These are shares of a core, with 256 hosts on 8 quiet cores, of which the leader had one. The builds were optimised, without LTO, and were run in turn.

| | idle leader | another idle agent | leader, at 3 answers a second |
| --- | --- | --- | --- |
| before | 2.3 to 2.5% | 0.8 to 0.9% | 19 to 21% |
| no copies, and gathered reports | 2.4 to 2.7% | 0.8 to 1.1% | 14 to 16% |
| and fewer beats | 1.7 to 2.0% | 0.5% | 15% |

## Growth past 8,192 processes

A tiny job's start, recovery and bytes written were seen to grow faster than P. We looked at 1,024 to 4,096 processes, by counts and profiles, and did not run 16,384.

- **The lists of a start** had an entry for each rank, and went out on every link at every beat, for a phase that itself lasts longer. They now go as runs, and once a link.
  With 64 ranks a host, a recovery sent 16 MB on 32 hosts and 64 MB on 64. It now sends 13 and 41 MB, of which about 5 and 22 are the heartbeats of that time.
- **The bytes written** are 2.1 MB at P = 1,024 and 4.2 at 2,048, but 63 at 4,096. There the build took over 9 s on the shared cores, so it was committed under way, at about 7 KB for each copy of a rank.
  On a fixed number of cores, both the size and the number of such commits grow with P.
- **CPU time** grew 4.7 times from 1,024 to 4,096, or 2.2 times for each doubling, with that commit included. Four fifths of it is in the ranks, and no one function stands out.
