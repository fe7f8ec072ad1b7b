# The new exchange on separate machines

## The question

[A router that holds no pass](a-router-that-holds-no-pass.md) makes a sender wait until the other end has room. That adds small messages, and may add a round trip to each pass. Does it cost time?

One host cannot say. There a message takes microseconds, and all routers share their cores with all ranks, so a wait for the other end looks like a wait for a core.
On separate machines a message costs 0.22 ms of the only core, and a round trip 1 to 2 ms. 32 machines are the fewest on which `ising-91m` has 16 ranks on each at P = 512.
