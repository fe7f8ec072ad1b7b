# An agent at its peak

## The problem

The aim for the largest process of `ising-91m` is 9.5, 6, 4.5 and 3.5 MiB at P = 512 to 4,096. At `945eb5a1` a quiet host gave 8.9, 6.0, 5.7 and 5.7, so load was not the cause, as [had been guessed](what-an-agent-still-holds.md).
The leader's heap hardly fell with P, and it had 1.8 MiB of code where a small job has 1.3.

All runs here are of that job with 16 ranks a machine and default commits, unless they say otherwise. They are single runs on a machine that others loaded.

## When the peak comes

**It comes when a save's parity begins.** All machines share one disk, which is then small for the job, so its saves get parity in place of second copies. The small jobs of the earlier work never made any, and so were no fair model.
At P = 1,280 the leader has 3.7 MiB before its first large save, and 4.9 within a second of it. The heap reaches 3 MiB with the second, and keeps its pages.

## What the heap holds

An allocator kept each block's last twelve callers in a shared file, and copied the sums at each new peak. There is one heap for all threads. These are live KiB at the peak, with `malloc`'s headers.

| | the leader, P = 1,280 | the leader, 4,096 | another agent, 4,096 |
| --- | --: | --: | --: |
| the router | 1,169 | 954 | 740 |
| the store: its lists, and 100 to 300 of buffers | 994 | 1,108 | 1,222 |
| links of the mesh, and the rest of the agent | 240 | 613 | 497 |
| reports and accounts | 193 | 425 | 35 |
| **live** | **2,600** | **3,103** | **2,498** |
| the heap's growth, with holes | 2,808 | 3,432 | 2,944 |

So holes are only a tenth. The heap does not fall because only the router's part follows the traffic, and that has reached its floor. A rank has 35 to 50 streams at any P.
A machine lists them for its ranks, its buddy's, the last commit, two covers and their parity. Each entry took about 185 bytes: its own name, its own extents, and a place in a node that was half empty.

## What was changed

| change | by itself |
| --- | --- |
| One copy of each name in a process, extents in slices, and nodes filled after a cut | At P = 1,280, a copy of 16 ranks' lists fell from 100 to 48 KiB, and the lengths of 32 ranks from 121 to 43. |
| An idle link keeps no buffer | 261 KiB less in a leader of 256 machines. |
| All links share one padded beat | Up to 141 KiB less, in the moment when all are padded. |
| Links are boxed | Not measured by itself. Their half-empty nodes took 110 to 160 KiB in that leader. |
| Two trials of 10 million terms order the code, and rare functions lie with those that the same trials ran | 1,676 to 1,496 KiB in a simulated layout, for a job with no parity. **Nothing at the real peak.** |
| A trial on a small disk, which makes parity | The leader's code at its peak fell from 1.83 to 1.30 MiB. |

Code pages are shared, so the last two lower the resident size and save a machine nothing. They cost a small rank two pages, 8 KiB, since functions that both run have moved.

| fat release builds, MiB; all but `945eb5a1` have a fresh order | P | leading agent | its heap | its code | largest other agent | worst rank | whole machine |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `945eb5a1` | 2,048 | 5.62 | 3.09 | 1.76 | 5.32 | 3.72 | 46.9 |
| the changes to the heap | 2,048 | 5.13 | 2.62 | 1.74 | 4.89 | 3.77 | 47.1 |
| and the two large trials | 2,048 | 5.13 | 2.55 | 1.83 | 4.89 | 3.71 | 46.4 |
| and the trial with parity | 2,048 | **4.72** | 2.64 | 1.30 | 4.54 | 3.70 | 46.6 |
| `945eb5a1` | 1,024 | 5.89 | 3.34 | 1.75 | 5.79 | 5.11 | 70.7 |
| all changes | 1,024 | **4.98** | 2.83 | 1.38 | 4.88 | 5.11 | 70.0 |

The agents' own readings of their peaks were 4.79 and 5.01 in the rows with all changes. **The aims at 2,048 and 4,096 are still missed.** [The manual](../docs/memory.md) has the figures of a quiet host.

No message or wait is added. `ising-1m` on 4 ranks of 2 machines with `--commit-every 5` took 1.05 to 1.70 s before and 1.13 to 1.78 after, in nine runs each in turn. Its user CPU was 2.10 to 2.44 s, and then 2.09 to 2.38.

## What failed, or was not done

- **Sharing the extents between copies of a list** would have saved another 48 bytes an entry. But a hole is made only if a file's count of references equals the extents in the store's own lists. A thread that held a shared list would not show in that count, and could have its blocks freed.
- **Flat arrays** are no smaller than full nodes, and would make a solver with very many streams quadratic.
- **Ordering all running code by its number of trials,** whatever other stage uses it, gave 1,692 KiB for 1,676 in the simulation. Gathering the small, rare functions gave 1,676. An order made from the large job itself would give 1,312, for 1,176 of functions.
- **My wrong guess** was that the order was merely stale. A fresh one changed nothing.
- **The first try at a trial with parity made none.** Neither did the second: it takes default commits, and `--machines`, so that the machines know that they share the disk.
- The allocator that notes callers has a spin lock. Under a load of 800 the agents that used it fell silent, and one run at P = 4,096 was lost to restarts.

## What is left

| part | MiB | what it would take |
| --- | --: | --- |
| code and constants | 1.5 | A split of large functions by profile. |
| the router | 0.7 to 1.4 | Smaller messages. Its parts take nearly twice their allowance, and each way out has one of 8 KiB that is partly empty. |
| the store's lists | 0.7 | Covers that stay on the disk. Two of them, with their parity, are half of it. |
| rings and stacks | 0.6 | |
| the leader's reports and accounts, on 256 machines | 0.4 | [Merging them](a-small-agent.md#the-leader). |
| buffers for parity | 0.25 | Sending the start of a block before its checksum has passed. |
