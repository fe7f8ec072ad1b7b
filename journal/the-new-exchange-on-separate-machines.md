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

The same job and method, on other machines. The new program is `426ea5fc` with its code ordered anew. It also has the faster gradients, [freed pages that stay](keeping-freed-pages.md) and parity, which it chose by itself in all three runs.

| | `6feeafd2` | new |
| --- | --- | --- |
| build, s | 37.3, 36.9, 42.4 | 29.9, 33.8, 39.8 |
| an evaluation, s | 3.2, 2.9, 3.5 | 3.0, 3.2, 3.8 |
| the largest agent, MiB | 24.2, 24.5, 24.2 | 7.2, 7.1, 7.2 |
| the worst rank, MiB | 8.8 | 8.9 |
| a whole machine, MB a rank | 9.6 | 8.6 |

**The build gained 6 to 20%, where the aim is 1.6 times, and an evaluation gained nothing.** The first new run, by `benchmarks/phases.py`:

| phase | exchanges | s in all | until half of the machines had computed | until the last had | a mean machine: ranks' code | their kernel | agent | tunnel and the rest | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| build | 149 | 19.3 | 6.7 | 17.6 | 3.6 | 1.3 | 1.7 | 4.0 | 8.1 |
| pruning | 137 | 10.5 | 3.6 | 9.2 | 1.9 | 0.5 | 0.8 | 2.1 | 4.9 |
| two evaluations and their commits | 148 | 7.8 | 3.5 | 6.5 | 0.9 | 0.2 | 0.7 | 1.8 | 4.1 |

- **We guessed wrongly that time follows the count of waits.** Two evaluations had 148 exchanges for 234, with the same bytes, and took as long. What comes after the last rank is now a tenth of the build and a sixth of an evaluation.
- **The slowest machines set the pace.** Half of the machines had done their computing after 10 s of the build's 30. One machine lost 5 s to the hypervisor, ran the ranks' code 1.6 times as long as the median, and made half of the long tail. It did so in the second run too.
  It also sent 1.7 times the median's bytes, as one did in the earlier set. Whether that is uneven work, or the copies and parity that it holds, is not traced.
- **The tunnel costs more than the ranks' code** in every phase.

So the next things to try are slack between machines, as a pass ahead gives large ranks, the evenness of what machines send, and fewer bytes and packets. Joining more waits will gain little on 32 machines. On 256, where a wait cost 100 ms, it may; that was not run.

## On 16 cores of one host

`6feeafd2` against `f32e8a37`, three runs of each in turn on a quiet EPYC without AVX-512. Both had thin link-time optimisation, default commits and errors off. The shapes are at seed 55821, which nothing was tuned on. First values agree to 12 digits.

| job at P = 16 | build, s: before | after | an evaluation, s: before | after | worst rank, MiB |
| --- | --- | --- | --- | --- | --- |
| `ising-91m` | 22.1, 16.8, 16.4 | 17.1, 15.7, 14.8 | 0.87, 0.71, 0.73 | 0.80, 0.71, 0.69 | 219.1 to 219.8 |
| `long-wait-large` | 2.15, 1.97, 2.13 | 1.69, 1.55, 1.64 | 1.12, 0.89, 0.93 | 0.15, 0.13, 0.14 | 18.5 to 17.8 |
| `disorder-large` | 1.92, 1.77, 1.51 | 1.98, 1.86, 1.85 | 0.58, 0.50, 0.45 | 0.33, 0.33, 0.31 | 29.0 to 29.4 |
| `pulses-large` | 4.10, 3.96, 3.29 | 3.02, 2.70, 2.59 | 4.03, 3.78, 3.58 | 0.43, 0.42, 0.38 | 48 to 36.8 |

Ising is level. The lattice's build was slower in all three pairs, by 3 to 23%, though the ranges overlap. That is not traced.
