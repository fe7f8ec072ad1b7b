# The desk grants room, and requests wait at their clients

**The problem.** Each of 128 clients could have 2 MiB at the desk, or one request of an eighth of the free memory, and eight replies. [That got hosts killed](bugs/H19-many-clients-got-a-serving-host-killed.md).

**The rule.** A client announces a request's length, and sends it on a grant. Grants go in the order of the announcements, from one account: a sixty-fourth of the free memory, and 16 MiB at most.
Replies have as much again, and rank 0 is shown nothing while they have filled that. A request that is longer than the account gets it to itself, if it is within an eighth of the memory that is free at that moment.
Each client has 4 KiB outside the account, so short lines need no grant.

Only this design was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| Stop reading sockets while the desk is full. | The acknowledgements that would free room share those sockets. |
| Divide the account among the clients. | A 128th of it is less than one point of a large job. |
| Let a grant cover its reply too. | The desk does not know a reply's length, and a request of a few bytes may bring a whole point. |
| Refuse what is longer than the account. | On a host of 128 MiB that is a point of 2 MB, which the manual allows. |
| Keep a stalled client's room for `--timeout`. | A few clients that read nothing would then hold up all others for 30 s at a time. |

**Stalled clients.** The desk holds nothing that a client cannot send again. So one that neither uses its grant nor takes its replies for 3 s loses its seat, if another waits for room.
That costs it one evaluation. A client whose long reply is still arriving says so at each beat, since the desk cannot see how fast its kernel's buffer empties.

**What the design forced.** A grant holds for one link and one desk. So each ask names the opening that it answers, and the caller drops stale ones.
A desk that closes hangs up on clients whose granted requests are still on their way, or those would take room beside the next desk's.

**A wrong guess.** The leader first named the run in a directive of its own, as soon as that changed. That sent more directives in every job, for hosts that can wait a beat. It now goes with the next beat.

**What a grant costs.** For points of 5,000 parameters on one host, a client's median reply took 0.9 to 2.2 ms longer than under `--points`, in three runs of 400 lines. In 0.3.0 it took 1.8 to 3.1 ms longer.
The machine was heavily loaded, so that shows only that the round trip is lost in the noise on loopback. Points of two parameters need no grant, and took the same by both ways.
