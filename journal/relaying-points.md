# The host that reads the points gives up its ranks

**The problem.** Rank 0 took its requests from its own launcher, so the first host could never be left out, and it is usually the leader too. With a tenth of its core, it kept only rank 0, and a job of seven hosts
still gave 0.5 answers a second instead of 3.8. A slow disk or lost packets there were only named. A full disk, or ranks that kept dying, ended the job.

| option | verdict |
| --- | --- |
| Carry requests in its reports, and answers in the directive | A request can have megabytes, and a directive goes out on every link at every beat. |
| Give rank 0 no terms | Who owns a term would change, and so would the bits. Every round would still wait for that host. |
| Let the host that runs rank 0 call the reader, and reconnect after any break | It would have to repeat the ready line for a new launcher, and work out which answers had arrived. |
| The same, with one connection for each attempt | Chosen. If it breaks, the attempt ends as soon as rank 0 wants a request. |

Only the last was built. It needs no new rule for exactly once. The launcher already takes an answer only for its oldest request, and rank 0 already answers again after a restart. A new launcher on the first host
breaks the connection, so it always hears an attempt from its start.

If the connection breaks while the reader lives, the reader gets its ranks back, as for any host that the job proves to need. So a cut between just those two hosts cannot use up the restarts.

**One trap.** An agent drops a request that it has just answered, since a question of an earlier attempt can bring it twice. But an answer can now be lost with its connection, and the same request must then be taken again.
So the heir of rank 0 forgets its last answer with each attempt.

**Results.** The job above now gives 2.5 answers a second after 23 s. [The manual](what-each-fault-cost.md#slow-hosts) has the other faults.

In 24 seeded runs on 3 to 7 hosts, the first host's ranks were killed until it was left out, and then came seven faults each: kills, pauses and drains of rank 0's heir, pauses of the reader, cuts and resets between the two,
and lost pairs. Jobs with a gradient got points and new builds, and those without got steps. All 1,120 lines were those of an undisturbed run, and 712 of them came while the reader ran no rank.

**What remains.** The reader still cannot be drained or lost. Its answers cross its own bad link, and its launcher still syncs them to its own disk now and then.
