# Deadlines for the waits that heartbeats do not cover

**The problem.** The protocol judged a machine by its heartbeats, which have a connection of their own. Second copies and
fetches had others, with no deadline: "it is for the protocol to say when a machine has been away too long", said the
comment, but the protocol never heard of them. With a stale hosts entry on one side, a job printed nothing for 965 s.
SIGTERM did not help, because a stop waited for any commit that was under way.

## Seeing that a connection for copies is dead

| option | result |
| --- | --- |
| `TCP_USER_TIMEOUT` | It also fires when the reader is healthy and does not read. Set to 2 s, it broke such a connection on loopback after 2.5 s. A slow disk at the buddy would become a restart. |
| a deadline on each commit | Not built. It cannot tell the network from either disk, so it has no culprit. |
| a read timeout, with the shipping thread sending beats when idle | Not built. That thread also reads the disk, so a slow disk at the sender would be called a cut. |
| **time spent blocked in `read`, with beats from the sender's agent loop** | Chosen. A reader that waits for its disk is not in `read`, and the loop never touches a disk. It needs chunks, 5 bytes for each block of 128 KiB. |

A stall goes into the report beside the silences between pairs of machines. So naming, the timeout, the choice of whom to
leave out and the wait for a majority needed no new code. Two details matter:

- The clock stands at zero while the other machine is not heard at all. After a cut heals, TCP may back off for as long
  again, and that must not be added to the cut.
- A call that gets no answer goes on after its attempt has ended. Otherwise the evidence would die with the attempt, and
  the next would run into the same wall, until the restarts were used up.

## Large packets

I expected the deadline on copies to cover a path that drops large packets. It ends the hang, but it sees only one pair.
Four machines on loopback, `--timeout 3s`, packets over 1,200 bytes dropped into one of them from 2 s on, one run each:

| design | into machine 2 | into the leader |
| --- | --- | --- |
| deadlines on copies alone | a restart every 4 s, each blaming machine 3 first; no progress | the same, blaming machines 3 and 1 |
| and a heartbeat that fills a packet, first on each link and then every other beat | machine 2 named at 7.9 s, resumed without it at 9.1 s | **no line in 25 s** |
| and a new link carries nothing until the other side's padding has come | named at 6.4 s, resumed at 7.6 s | named at 6.4 s, resumed at 9.5 s |

The second row was a surprise, since a test already showed that a leader that cannot hear is replaced. It passed by luck
of TCP: that test drops acknowledgements too, so the leader's own data soon stops. With only large packets dropped, the
leader stayed audible and kept its followers. Making such a link silent both ways turns the fault into a plain cut.

Padding costs a link one packet each way every 0.8 s. A first "waiting" line can still name a pair, with the healthy end
first, for a second or so before the machine itself is named.

## A stop

A fixed limit after SIGTERM would throw away a large commit that is moving well. So the limit is on time without storing
anything. That covers a rank that never reaches its cut, ranks that never exit and a disk that hangs, and gives up on one
honest sync that is longer than `--timeout`.

No rule inside the protocol helps a launcher that is blocked on a pipe that nobody reads, or in the resolver. A thread
that does nothing else ends the process once a signal has come and the agent has shown no life for as long.

Running a hung disk to its limit of five minutes found one more wait. The others took over at 303 s, but the launcher never
exited: it waited for a channel to close, and the hung thread held one end.

## Names

Looking a name up again does not help a host whose file stays wrong. So each agent's signed card says where it listens,
and one working direction is enough. The source address of the call would have done without a new field, but a host with
several interfaces or behind a masquerade calls from an address at which it does not listen. A refused connection proves
a death only at the address where that agent was proved to be.
