# Clients call any host

**The problem.** A built job is kept for a day of optimising, and only the first host's launcher could feed rank 0. Losing that host ended the job, even beside a spare.
[The relay](relaying-points.md) let it give up its ranks, at the price of rules in a dozen files that spared it.

A point's answer follows from the job and its build, and every order of a job that grows may be carried out twice. So asking again is harmless, and the client can keep all the state.

## Choices

None of the losers was built.

| question | chosen | and not |
| --- | --- | --- |
| Where is the queue? | In the agent that runs rank 0, for one attempt. Its loop serves the sockets, so a client costs no thread. | In the launcher, where it was: it would need a thread for sockets, and printing can block it. |
| How does `--points` reach it? | By the same messages, over the launcher's own channel if rank 0 is there, and else by TCP. | Always by TCP: a job on one machine would open a port. |
| What if a link breaks under an answer? | The desk keeps replies until the client has them. | Evaluating again: a client that hangs up on an agent which stalls for 2 s in each evaluation would never finish. |
| How is a lost host noticed? | While a reply is overdue, the client asks one further host a second, and follows the newest attempt. | By silence alone. A host that is cut off from the rest still beats to its clients, and holds on to rank 0 for up to the timeout. |
| What if the client cannot reach that host? | Any other carries its bytes, in 50 lines that know nothing of them. | Moving rank 0, as the relay did. Three hosts have nowhere to move it, and no outside client can ask for that. |
| Who knows the latest build? | The ranks' notes, with its point. | The desk, which forgets it with its host. A digest alone would not do, since new ranks and new clients need the point. |
| How are builds ordered? | By a generation, which a `build` line first asks for. A point of a later one is taken, and one of an earlier is refused. | By digest alone: after a new start from round 0, the clients' build must win over the job's own. |
| What does the first host's stand-in print? | Every reply, from line 1, and only once it has the last. | The rest of the lines, at once. The first host's output may be lost with it, replies have no numbers, and that host may come back into the same log. |

The stand-in evaluates every point again. Sending it each answer as it comes would spare that, and was left out for lack of time. A served job has no such cost.

## Traps

- **A turn that passes within an attempt.** A `Keep` cuts the notes at its own start. If one client had read the terms and left, another's late `Keep` would write over the first one's steps, and half a note could reach a commit.
  Before, a new launcher always met new ranks. Now the ranks take a `Keep` only if its id follows that of the reading, and take half a note back.
- **The job's own build had no name.** A request without one meant whatever the ranks had last. That was safe only because a new launcher ended the attempt. Every request now names its build.
- **Two links of one client.** The first rule was that the newer link wins. But the two ends may disagree on which that is, and the desk then dropped requests that were never sent again. Now whichever speaks takes the seat, and the other is closed, which makes the client send everything.
- **A refusal by a host that was only asked the way,** as when it is full, ended a client that another host was serving.
- **The tunnel called from any address,** so a firewall between the client and rank 0's host stopped it too. It now calls from the agent's own.
- **A `build` line was refused** if another client had built since it asked for the generation: 16 of 238 in a second model's test. The remedy for that refusal was a `build` line. The ranks now give it the next generation themselves.
- **Rank 0 looks for requests before it takes the first,** and reads its whole plan if there are none. With no desk open yet, there never were. An existing test caught that.
- **A planted bug that could not bite.** A client that took any reply for its oldest request was never caught, since its first word on a new link lets go of all earlier replies. The simulation now plants a desk that takes repeats.

## The first host's rules

Gone: sparing it among the ends of a cut or of a damaged link, waiting the whole timeout for it, waiting for it before a new build, and all that concerned the relay's line.
One looked like such a rule and was not. A silent link was put down to the reader if that was known to be slow. Without it, the simulation blamed the sound end for two partners of six. It now holds for any host.
The price is that a cut at the first host can now count as a restart, as at any other.

What is left is [one file](../crates/protocol/src/leader/readers.rs): who reads, and how long the job waits if nobody can.

## Gaps

The first timed trial had gaps of 4.4, 7.1, 6.8, 7.3 and 11.9 s. The clients' share was 0.1 to 0.2 s. The rest was the wait for a silent host, which doubles the longest pause once several hosts have come back from one.
That suits a build, where a take-over throws work away. A job that is answering loses one evaluation, so it now waits 7 s at most, unless its last restart was in vain. The same seed then gave 4.8, 7.1, 6.9, 7.4 and 7.3 s.

## Latency

A point of `three-qubits.json` at P = 3, one at a time, with the folder in memory. These are medians in microseconds, of three runs of `benchmarks/latency.py`, on three cores under a load of 200.
The builds take their points in turn. The first and the last each ran twice, and the two of the first differed by up to 6% with commits, and by 25% without.

| | before | with the desk | and a request ahead of the protocol's step |
| --- | --- | --- | --- |
| `--no-commit` | 362, 377, 355 | 398, 505, 413 | 365, 502, 397 |
| one machine | 2,044, 1,885, 2,013 | 2,147, 1,988, 2,132 | 2,077, 1,874, 2,033 |
| `--machines 3` | 5,659, 5,910, 5,374 | 5,801, 6,089, 5,320 | 5,712, 5,924, 5,425 |
| three hosts | 5,479, 5,422, 5,611 | 5,655, 5,565, 5,705 | 5,577, 5,595, 5,740 |

The desk was expected to be faster, since rank 0 no longer waits for a round trip to the launcher. But a client that sends one point at a time never had that trip in its way. And the first version showed a request only after a step of the protocol,
which cost 5% on one machine. What is left, 1 to 2% with commits, is within the noise. It has not been timed on a quiet machine. Through `ask`, a point took about 1,450 on one machine, with no other build beside it.

## Left for hosts that join

A client is told the hosts on each new connection. A change of the list must also go to those that stay connected.
