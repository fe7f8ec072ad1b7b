# Reductions leave at once

## The problem

Where ranks queue for a core, a router holds their frames for up to 30 ms, so that they share packets. The last machine to come to a reduction has its result at once, and its ranks compute on.
To the router they look like ranks that may yet send, so it held the very frames that all other machines were waiting for. A trace of 32 machines showed reductions that ended 39 ms after their last
rank had come, where the round trip is 2 ms.

## The question for separate machines

On one host the routers of all machines share the cores with all ranks, so the hold cannot be told from the wait for a core. 32 machines are the fewest on which `ising-91m` has its usual 16 ranks each.
The same machines show what a sick host costs that job, whose state is too large for the namespaces of one busy host.

## The change

A rank marks the frames of a reduction or a broadcast as urgent. Its router then releases all that it holds, unless the frame is for one of its own ranks. No bit changes.

## Measured

`ising-91m` at P = 512 on 32 one-core machines, with errors off, three runs of each in turn. "Before" is `e620749f`, and "after" is `8f1b62ed`, which also has all the fixes between them.

| | before | after |
| --- | --- | --- |
| a reduction in the build ends so long after its last rank, ms | 49, 43, 45 | 13, 13, 14 |
| in the pruning | 30, 32, 29 | 19, 16, 11 |
| all steps that end in a reduction, s | 16.3, 14.1, 14.1 | 12.3, 11.0, 11.2 |
| all steps that end in a post, s | 18.8, 17.6, 17.9 | 19.5, 20.8, 20.6 |
| **the whole build, s** | **35.8, 31.8, 32.2** | **31.9, 31.9, 31.9** |
| an evaluation, s | 2.20, 2.18, 2.45 | 2.88, 2.38, 2.54 |

**The reductions gain 3 s, and the build next to nothing.** The steps after them take most of it back. The likely reason is that the last machine, which is the slow one, lost nothing by the hold:
it went on computing, and the others caught up within the next step. A replay of a trace had promised 2.8 s. The change stays, since it costs three lines, and a held reduction would undo the gain of any later cut in waits.

Evaluations were slower in all three pairs, by 4 to 31%, though the ranges overlap. They have one reduction each, so this change is hardly the cause. The machines' use of their cores was the same as before.
That is not traced. The other changes between the two commits include the leader's new reports and a lower limit on TCP's backoff.

## The sick hosts

[The manual](what-each-fault-cost.md#a-fault-each-minute) has the table. An earlier run, at `b58eaf1` and with other faults, had a median of 4.4 s and a slowest answer of 34 s.
Just after the drain, the log said that the drained host was catching up. A drained agent's last report no longer asks to leave, so `with_helpers` may take it for one that is back. The simulation did not show that on 4 to 32 machines, but [later did](bugs/H15-a-drained-host-was-catching-up.md).
