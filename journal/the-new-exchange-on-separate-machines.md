# The new exchange on separate machines

## The question

[A router that holds no pass](a-router-that-holds-no-pass.md) makes a sender wait until the other end has room. That adds small messages, and may add a round trip to each pass. Does it cost time?

One host cannot say. There a message takes microseconds, and all routers share their cores with all ranks, so a wait for the other end looks like a wait for a core.
On separate machines a message costs 0.22 ms of the only core, and a round trip 1 to 2 ms. 32 machines are the fewest on which `ising-91m` has 16 ranks on each at P = 512.

## The router alone

`ising-91m` at P = 512 with errors off, three runs of each in turn, by `benchmarks/hosts.py`. `72a005bd` has the new router, the first steps of the lean agent and saves that can be fetched. Its ranks compute as the release's do.
It was a bad hour: the release took 31 s on an earlier day, and one machine lost 10 s of a run to the hypervisor.

| | `6feeafd2` | `72a005bd` |
| --- | --- | --- |
| build, s | 53.0, 58.6, 51.2 | 53.5, 43.6, 38.3 |
| an evaluation, s | 8.1, 6.3, 4.7 | 7.0, 7.5, 4.4 |
| the largest agent, MiB | 24.6, 24.8, 24.5 | 8.2, 8.3, 8.2 |
| the worst rank, MiB | 8.8 | 8.7 |
| a whole machine, MB a rank, by its processes and sockets | 9.6 | 8.2 |
| of that, sockets, KB a rank | 196, 204, 181 | 198, 205, 171 |
| the rise of node 0's memory as its kernel counts it, MB | 187, 168, 207 | 192, 184, 176 |

**No cost shows,** though this noise would hide a fifth. The pass has not moved into the sockets. The kernel's own count of one machine is too rough to show the 23 MB that its processes saved.

In the last run, a mean machine spent 0.87 core-seconds of two evaluations in the ranks' code, 0.55 in the router, 2.16 in the tunnel and the rest of the kernel, and 4.3 idle.
It sent only 58 MB in them, which is 0.4 s at 7 ns a byte. So an evaluation pays for packets and waits, and hardly for its arithmetic.

## With fewer waits

The build then lost a quarter of its waits and half of its page faults, and an evaluation two fifths of its waits. But the pruning's stages became less even, and joined rounds copy more.
Do the counts turn into time where a wait costs tens of milliseconds? One host cannot say, for the same reason. The agent's peak with parity is open too, since only a slow network makes a job choose parity by itself.
