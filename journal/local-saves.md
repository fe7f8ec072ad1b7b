# Two levels of saving

## The problem

With 1.16 billion terms on 32 one-core machines, the build took 206 s without commits and 277 with them, and a crash could still lose 64% of it. The aims were 15% and a quarter.
[Second copies had travelled ahead](saving-full-machines.md) from 60 s on, outside the credit, and no cut used them until 183 s.

## The arithmetic

Each machine has 36 million terms. Its network costs its one core about 10 s a gigabyte each way, and it both sends and receives copies. So a byte a term costs 0.4 to 0.7 s.

| to lose only a quarter, copy | bytes a term | share of the build |
| --- | --: | --: |
| the record, once | 30 | 6 to 10% |
| the zeros' fingerprints, once | 13 | 3 to 5% |
| rows and filings, at three cuts | 21 | 4 to 7% |
| the plan, once | 21 | 4 to 7% |
| all | 85 | 17 to 30% |

The run agrees: it copied about 3.1 GB a machine, and lost 71 s. No pace can meet both aims while every cut has a second copy. The plan must be copied before the first answer, and that leaves 8 to 11% for the rest.
But the record is on each machine's own disk already, and most faults spare that disk.

## Options

| option | verdict |
| --- | --- |
| Put the copies that travel ahead on the credit | It keeps the tenth, but they use all of it, and no cut comes. |
| Pack the record and the cuts tighter | They would have to shrink to a third or a half, and fingerprints and links are close to random bits. Not tried. |
| Commits with one copy during a first build, and a new build if a machine is lost | The least code. But a reported commit could then be lost with one machine, and users' solvers cannot build again. Not built. |
| Treat such cuts like a resize's provisional commits | A restart would first copy the whole save to the buddies, so a job that is hit often might never resume. Not built. |
| *Local saves* beside the last commit, and nothing sent ahead | Chosen. |

A local save is a cut like any other, so ranks hardly know of it. The buddy gets an empty *mark*, which keeps its votes in step and never enters its index. Each machine keeps its own ranks at both points, sharing their blocks.
The next commit sends the difference. That needs no log of edits: blocks never change, so an extent that lies where one of the commit's lay is the same bytes. It therefore works after a restart too.

A restart takes the save only if each rank's part is whole on the machine that will run it. So no save is ever fetched, and none can fill another disk. A silent machine is waited for as long as its save's work took, up to the timeout.

## Measured

A rehearsal ran `ising-91m` on 32 processes, in four namespaces with a quiet core and 800 Mbit/s each. It ran once. The build took 78 s with commits at 9 and 78, and twelve local saves between. A crash could lose 9 s.

The same code then ran once on 32 real machines, which were slower than the first ones.

| | copies ahead | local saves |
| --- | --: | --: |
| build without commits, and with | 206, 277 s | 348, 412 s |
| what saving added | 35% | 18%, of which the plan's commit was 5 |
| the most that a crash loses | 64% | 22% |
| the most that a destroyed machine loses | 64% | **98%** |

So the quarter was met and the 15% was not. A destroyed machine now costs the whole build, which is the price of the design. The agent's threads took 7% of the slowest core for deposits, which [ranks now write](ranks-write-deposits.md).

## What went wrong

With the rules that came from these, one more rehearsal took 59.2 s without commits and 66.8 with them, which is 13% more. A crash could lose 8.6 s, and a destroyed machine 62.

- **Saves took all of the credit.** A twentieth for saves and a twentieth for deposits left nothing. They now take a fortieth, unless a sixth of the work so far is at risk.
- **Even all of the credit never buys a commit** if the record's copies cost over a tenth of the time that made it. After 15 minutes they are now made at any cost. That figure is a judgement.
- **Evaluations of 28 s got a save 1.4 and 6 s before their end.** I had measured the work at risk against the time since the last commit, which is nothing after an answer.
- **A job that kept losing disks got nowhere,** since each attempt's early cut was local again. After such a loss, cuts are commits until one has reached the lost round.
- **The wait for the plan's commit counted as work at risk,** so a cut fell within the first evaluation. In the rehearsal that took 6.3 s, and later ones 2.9.

## The simulation

It now ships what the store itself gives for each cut, as the agent does. Its random schedules also run with copies that are dear for nine seconds in eleven.

A test of drains had missed its 1.5 s when deposits were shipments of their own. That was chance: with no copies ahead, 243 of 600 seeded drains took over 1.3 s, and some 2.0.
Simulated ranks exchange nothing, so they drift nine safe points apart, and the drain's commit must lie beyond the foremost.

## A destroyed machine during evaluations

It added one evaluation and about 18 s: 4 to notice, 9 for the buddy to send two machines' plans through one core, 3.7 to read them back and copy the heirs' on, and the rest for the heirs' 18 ranks.
Ranks now read a plan back from the files themselves. That was not timed on real machines. Sending the buddy's own plan during the evaluation would only move that time, since the core is busy either way.
