# An agent outweighs a lone rank

This one is open.

**Found by** runs on [separate machines](../separate-machines.md), and again by a model that wrote none of the code, testing memory.

**How it shows.** With one rank on each machine, the rank of a small job falls from 6.3 to 3.1 MiB between P = 16 and 64, and its agent stays at 7.3 to 7.7 MiB.

**Cause.** Each machine has one agent, and most of it is a floor. At P = 32 in a debug build, 5.5 MiB of its 7.1 were the program's code, 1.1 its threads and heap, and 0.5 its rank's rings.

**What was tried.** The agent was made to map its code a page at a time, as ranks do. That took its peak from 8.5 to 5.6 MiB at P = 16, and from 7.9 to 5.2 at P = 64. It was
still flat and still over the rank. Those pages are the page cache's, which the machine holds anyway, so it was not taken until [later](B13-the-agent-is-the-largest-process.md). A release build under the same mapping came to 4.4 and
4.0 MiB, of which 2.2 were code and about 1.2 its heap and stacks. That is not under the floor either.

**Why it cannot fall.** If machines double with P, so do agents, and a part that is fixed for each machine is then fixed for each rank. It is like the rank's own floor, and the manual gives both. With several ranks a machine, as in
the brief, a rank's part of it is a fraction.

**Test.** `tests/known_bugs/memory/agent_outweighs_its_rank.py` is expected to fail.
