# A slow network

## The problem

A shift round is one small frame each way. If its packet is lost, nothing follows it to show the gap, and Linux waits at
least 200 ms before it sends again. Every rank that depends on it waits too.

## Measured

`ising-1m` on 8 processes and two network namespaces joined by VDE's `wirefilter`, with a measured round trip of 2.5 to
2.7 ms. Single runs, on a busy machine.

| loss | least wait before resending | whole job, s |
| --- | --- | --: |
| none | 200 ms | 12.0 |
| 0.1% | 200 ms | 16.0 |
| 0.1% | 20 ms, by `TCP_RTO_MIN_US` | 11.7 |

Older kernels than 6.15 refuse the option, and keep the 200 ms. The agents' own links do not set it.

## A lost first packet

That option does not cover the handshake, so a lost SYN cost a second. Two hosts opened too few links to show it, and
[eight namespaces](cluster-on-one-host.md) did. A call that has not connected in 30 ms is now made afresh, with twice as
long each time. `ising-1m` at P = 128 on 8 machines and 8 cores, with a round trip of 2.2 ms, in single runs:

| loss | a lost SYN waits | build, s | evaluation, s |
| --- | --- | --: | --: |
| none | | 8.1 | 3.2 |
| 0.1% | 1 s | 31.9 | 8.1 |
| 0.1%, with SYNs spared by a changed switch | | 18.7 | 7.9 |
| 0.1% | 30 ms | 14.0 | 7.9 |

The last row beats sparing the SYNs, so not all of its gain is the redial's: `pauli` had also changed, and the host was
quieter. An evaluation opens no links and gained nothing. It still pays 20 ms or more for each lost frame. A lower floor
than that was not tried.

## What is left

The rest is one latency for each exchange that crosses the link: on two namespaces an evaluation takes 2.5 s, and 0.05 s
within a machine. `pauli` replays layer by layer. Waves do not fit it, since its layers rotate and do not merely add. A hash fitted
so that most generators stay within a machine would help, and [costs balance](pauli-owner-hash.md).

## A wrong start

The first try ran `uniform-9m` over four such links. The delay tool rounds to whole milliseconds and carries only some tens
of MB/s, so that measured the tool: 104 s without loss, and 68 s with it.
