# A cluster on one host

## The problem

No real machines could be had. `--machines` rehearses agents, copies and TCP, but one launcher sizes the job once and
hands out the addresses, a killed machine's sockets close at once, its page cache survives, and loopback has no delay.
`benchmarks/scale.py` removes those four, for up to 1,000 machines. Up to the last section, the figures are single
rehearsals at small sizes, on cores that other jobs shared.

## Adding delay

| option | verdict |
| --- | --- |
| veth, bridges and netem | The plan. This kernel is built without netem, and its `tbf` and `htb` shape a rate but add no fixed delay. |
| VDE's `wirefilter` | [Used before](slow-network.md), for two hosts. Whole milliseconds, and some tens of MB/s. |
| A TUN device for each namespace, and a switch in user space | Chosen. With no Ethernet there are no bridge ports or neighbour entries to run out of. Virtio headers let 64 KiB pass as one packet. |

The switch is not free. `ising-1m` at P = 128 on 8 machines sends 2.0 million packets:

| design | whole job, s | the switch's CPU, s | idle round trip for 0.2 ms, ms |
| --- | --: | --: | --: |
| `--machines 8` on 8 cores | 8.6 | | |
| a free thread for every 4 cores, woken by each packet | about 20 | 53 | 0.53 |
| a pinned thread for each core, which fetches every 0.1 ms while busy | 12.9 | 38 | 0.34 |

The guess was 3 µs a packet, and it is nearer 20. In a profile, a third of that was timers and task switches, which are
dear in a virtual machine, and most of the rest was the receiver's TCP. The threads have real-time priority, or they
would queue behind 128 ranks. That is also why they are pinned: a free one that stays busy would starve the machines on
whichever core it chose, and all ranks go at the pace of the slowest.

## One core a machine

An agent with 16 ranks that sees 32 cores lets them spin, which is right on a machine of its own, and wrong when 255
others think the same. Pinning each machine to one core gives both hashferry and MPI the one-core machines of the target.

## Losing power

Killing processes keeps all that they wrote. So the victim's folder is an ext4 image, and `EXT4_IOC_SHUTDOWN` with
`NOLOGFLUSH` ends its writing. The cut comes within milliseconds of its files starting to grow. After the remount they
were 8.5 MB shorter on `ising-10m`, and 3.9 MB on `zipf-9m`, and both jobs kept their bits. This drops what the file
system had not written. It does not tear a sector or empty a drive's cache, which the simulation covers.

The first version struck by round alone. On `zipf-9m` two faults then came before any commit, so the job merely began
again. Faults now wait for one.

## Ending a run

A run lives in its own process, mount and network namespaces, so one signal ends all of it. Yet 256 machines took 23 s
longer than their job: closing a TUN device removes it and waits for the kernel, about 80 ms each. Persistent devices go
with their namespaces, together. Making and ending 128 machines fell from 12.7 s to 1.9 s.

## What it found that `--machines` had not

A lost SYN is sent again after a second, whatever `TCP_RTO_MIN_US` says. Two hosts opened too few links to show it.
It took a build from 18.7 s to 31.9 s, and such a call is now [made afresh](slow-network.md#a-lost-first-packet).

A firewall that opened only the agents' port let the job start, and its ranks, whose dials went unanswered, were then
named as deadlocked. A dial that a waiting rank leaves unanswered is now [blamed on the network](naming-the-culprit.md).

## At full size

These findings come from the first run of each kind; [another entry](scale-in-namespaces.md) has later runs. Every answer was right, and all eight faults were
blamed on the right machine. What we had not expected:

- **The switch costs a third of the host**, 10 to 12 cores at 4,096 processes. `zipf-90m` takes 147 s there, and 60 s
  under one agent.
- **A starved agent looks cut off.** Agents tell the user of a machine that has been silent for a few heartbeats, long
  before `--timeout`. In one sample the leader's thread had run for 0.7 s and queued for 8.8 s. Such a notice now waits
  for [a longer silence](naming-the-culprit.md#a-starved-agent-and-a-dropped-frame).
- **The pace of commits does not keep 10 s here.** The faults lost 8 s at most, which would have passed for success. Holding
  each commit's line in the log against the time of the round before showed up to 23 s at risk, and 57 s on 1,000 machines.
  One cut is under way at a time, so the risk is at least two commits long, and no pace helps once a commit takes 5 s.
  The first commit was late in every run, by 0.4 to 5.4 s in `growth`: the pacer guesses its cost from a fast disk of the
  machine's own. Ranks now [wait for a late commit](bounding-the-loss.md).
- **The power cuts dropped almost nothing**, 94 kB and 0. They strike when the files start to grow, which on a starved
  machine may be well before the bulk of a cut is written, or, with a starved watcher, after its sync. [A later trial](bugs/N5-four-notes-on-weak-tests.md#the-power-cuts)
  found that the moment is short, and that the figure left out part of the loss.

## The host's own speed

`growth` ran twice within 80 minutes, on binaries that differ only in their link layout. `ising-91m` at 4,096 took 199 s and
then 339 s, with nothing else running. The layout was the suspect, but the two binaries in turn on a smaller job took 3.65
and 3.64 s. So the host is taken to be the cause, and a fault or a slow network is held against the `growth` run before it.
