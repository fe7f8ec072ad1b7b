# What an agent still holds

## The problem

The aim for the largest process of `ising-91m` was 9.5, 6, 4.5 and 3.5 MiB at P = 512 to 4,096. [The last work](a-small-agent.md) left 8.6, 5.9, 5.2 and 5.3 on a quiet machine.
At `4cfacf1f`, with an order of code that was an hour old and on a machine that others loaded, the leader had 6.56 MiB at P = 4,096. **It still misses the last two aims, and the leader still grows with the machines.**

All figures are single runs of release builds on that loaded machine. Load may matter, since holdups, full sockets and slow syncs each run more code and hold more bytes.
The small job below is `ising-10m` on 32 hosts of 16 ranks and one router. Its ranks have about the terms of the large job's at P = 4,096.

## The parts

Pages came from `/proc/PID/pagemap`, and the heap from an allocator that noted its callers. A breakpoint on every basic block of the leader showed what runs.

| the small job's leader, KiB | before | after | what it is |
| --- | --: | --: | --- |
| code | 1,972 | 1,300 | Its running functions have 1,200, and only 508 of that ever runs. |
| constants | 248 | 200 | They are not ordered. |
| heap | 2,272 | 1,936 | the router 900, the store's lists 400, buffers for commits 390 and then 100, holes a fifth |
| stacks | 564 | 312 | |
| rings | 528 | 528 | They halve beyond 512 ranks. |
| **all** | **5,620** | **4,312** | The largest other agent went from 5,260 to 4,076. |

## What was done

Each row adds to the one above. Only the rows were measured, not the changes within one.

| change | the leader, KiB |
| --- | --: |
| `4cfacf1f` | 5,620 |
| pieces of 32 KiB for small cuts, no spare room in lists of extents, dead stacks freed, a stage for the first second, and a fresh order of code | 4,900 |
| no fast bins in `malloc` | 4,800 |
| cold functions kept out of line, a hidden bar no longer laid out, small functions ordered together, and code shed every 2 s | 4,428 |
| functions ordered by how many trials ran them | 4,312 |

- **Pieces.** A block's checksum covers 128 KiB, which seemed to force a buffer of that size. But no reader uses a parcel before it has all of it. So the sender holds back only the last piece until the block has passed.
- **Cold code.** Fat LTO inlines every function that has one caller, even when compiling for size. So the code for opening a store or proving a deadlock lay between the lines of the loop. About 25 of the largest are now `#[inline(never)]`.
- **Strays.** About 110 small functions, 30 KiB in all, cost a page each. They were the rebalancing of B-trees and the sorting of longer lists, which jobs of 18 hosts never reach. The order now has a trial of 70.
- **Shedding.** In a long job on 256 machines, rare events had brought the leader's code to 2.1 MiB. It is now shed every 2 s, by the time of day, so that all machines fault at once. The faults' cost was not timed.
  As with all work on code, this lowers the resident size, which budgets go by. The pages are shared, so a machine saves nothing.
- **Reports.** At one peak the leader had 180 unshared copies of a machine's state. That held the length of its disk's silence, which is never equal on two machines, and has moved out. I did not confirm that it was the only cause.

## The large job

| P | 512 | 1,024 | 2,048 | 4,096 |
| --- | --: | --: | --: | --: |
| the aim | 9.5 | 6 | 4.5 | 3.5 |
| the largest process | 8.99 | 5.79 | **5.59** | **6.01** |
| the leader's code and constants | 2.00 | 1.91 | 1.96 | 2.27 |
| its heap | 3.63 | 3.33 | 3.05 | 3.16 |

The first three columns lack the last change. The fourth lacks the shedding too: two later runs did not end within five minutes on the loaded machine.
That build gained 0.55 MiB. I had taken the small job for a fair model, but it has no relays, and half as many streams.

## What is left

Before any gain, 3.5 MiB leaves 1.4 for a heap, beside 1.5 of code and constants and 0.6 of rings and stacks. The heap has 3.

| part | MiB | what it would take |
| --- | --: | --- |
| the router | 1.0 to 1.2 | A smaller allowance means smaller messages between machines. That must be timed on separate machines, and was not tried. |
| the store's lists | 0.6 | A machine has 2,400 streams, each with its name twice and two half-empty nodes of a B-tree. One shared list of names and flat arrays would take a third of that. |
| the leader's reports, on 256 machines | 0.5 | Each is 1 KB decoded. Only merging them stops the growth, and [the reasons against that](a-small-agent.md#the-leader) stand. A follower misses the aim too, so it would not be enough. |
| holes in the heap | 0.5 | The router's parts lie between the store's small, long-lived blocks. |
| code that never runs, in functions that do | 0.6 | It needs a profile-guided split, and so flags for the compiler that `cargo install` would not pass. |
