# Reductions leave at once

## The problem

Where ranks queue for a core, a router holds their frames for up to 30 ms, so that they share packets. The last machine to come to a reduction has its result at once, and its ranks compute on.
To the router they look like ranks that may yet send, so it held the very frames that all other machines were waiting for. A trace of 32 machines showed reductions that ended 39 ms after their last
rank had come, where the round trip is 2 ms.

## The question for separate machines

On one host the routers of all machines share the cores with all ranks, so the hold cannot be told from the wait for a core. 32 machines are the fewest on which `ising-91m` has its usual 16 ranks each.
The same machines show what a sick host costs that job, whose state is too large for the namespaces of one busy host.
