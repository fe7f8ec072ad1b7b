# What each fault cost a small job

[The manual](../docs/recovery-figures.md#small-jobs) has the main figures. These are the runs behind them, made while 0.3 was written. No answer was lost, repeated or changed in any.

## A fault each minute

`benchmarks/fault_a_minute.py` served points of `ising-91m` at P = 512 on 32 [machines](../docs/scale.md#the-machines), once, at commit `8f1b62ed`. Every 55 s one host was struck for 35 to 40 s.
Of 86 answers, the median took 2.5 s.

| the host | the others resumed without it after, s | the slowest answer took, s |
| --- | --: | --: |
| is destroyed, and returns empty | about 5 | not measured apart |
| has a tenth of its core | about 23 | 27 |
| is drained | about 4 | 10.4 at most |
| has ranks that keep dying | about 2 | 10.4 at most |
| cannot hear one other | about 7 | 10.3 |

The host that returned caught up while the job ran, and taking it in cost a restart of 0.5 s.

## Sick hosts

Four launchers on one loopback, with a core and two ranks each, served points of `ising-200k` at the default timeout. Answers came about 0.3 s apart. One host [turned sick](../crates/protocol/DESIGN.md#sick-machines).
The build had debug checks, and six such jobs shared the four cores. Each case ran three times.

```sh
unshare -rn python3 benchmarks/unwell target/debug/hashferry flap:3 --example ising-200k --processes 8 --seconds 30
```

| the host | case | longest gap, s | others took over after, s |
| --- | --- | --: | --: |
| is destroyed | `destroy:3` | 4.3 to 4.6 | 4.0 |
| cannot hear one other | `broken:3` | 6.0 to 6.5 | 5.5 to 6.0 |
| cannot hear that one for 3 s of every 4 | `flaplink:3` | 6.5 to 6.7 | 5.9 to 6.2, and once more after its return |
| is off the network for 3 s of every 4 | `flap:3` | 6.0 to 6.5 | 5.4 to 6.0 |
| runs for 0.2 s of every 3.7 | `stutter:3` | 3.9 to 7.4 | 18 |
| runs for 5 ms of every 100 | `flicker:3` | 3.5 | 23 to 25 |
| has a disk whose syncs hang | `hang:3` | 18 | 18 |
| has that, and a rank dies elsewhere | `hang:3+kill:1` | 17 | 16 |

At P = 512, eight hosts on those cores gave an answer of a small circuit every 1.6 s. A dead host left a gap of 9.2 s, a broken link 9.2 s, and a flapping host 9.8 s. A stuttering host was out after 19 s. Each ran once.

In the case `busy`, all hosts are short of CPU and are suspended now and then. None was left out in three runs of four minutes.

## Slow hosts

Four launchers on one loopback, with a core and three ranks each, served points of `ising-10m`. One of them [turned slow](../docs/cluster.md#slow-hosts).

```sh
unshare -rn python3 benchmarks/unwell target/release/hashferry cpu:3 link:3 loss:3 disk:3
```

| the host has | answers left if nothing is done | named after, s | resumed without it after, s | rate then, against that with the host destroyed |
| --- | --: | --: | --: | --: |
| a tenth of its core, beside busy programs | 15% | 8 to 9 | 26 | 90 to 96% |
| a link of 100 Mbit/s | 17% | 8 to 9 | 23 to 27 | 94 to 117% |
| 20% of its packets lost | 5% | 7 to 8 | 23 | 89 to 107% |
| a third of a second added to its disk thread's syncs | 30% | 9 to 10 | 35 to 39 | 100 to 104% |

The first column is of one run, and the others of two or three. The rates are over 10 s, or about 20 answers, and vary by a tenth.

These cases were each run once, on 4 or 7 such hosts:

| case | hosts | named after, s | resumed without it after, s | answers a second: calm, slowed, then |
| --- | --: | --: | --: | --- |
| the host that leads and reads the points has a tenth of its core (`cpu:0`) | 7 | 8 | 23 | 3.3, 0.4, 2.5 |
| it has a link of 100 Mbit/s (`link:0`) | 7 | 9 | 27 | 3.9, 1.1, 2.4 |
| it loses 20% of its packets (`loss:0`) | 4 | 7 | 25 | 2.7, 0, 1.7 |
| another host's `--interface` has 100 Mbit/s (`interface:2`) | 4 | 8 | 30 | 2.4, 0.9, 1.7 |
| one host loses packets, and another has a slow disk (`loss:2+disk:4`) | 7 | 7 and 10 | 22 | 2.7, 0.1, 2.4 |

## A host that returns

Four launchers on one loopback, with a core and three ranks each, served points of `ising-10m`, at 1.2 to 1.4 answers a second. One was replaced by an empty host that received 100 Mbit/s.
These are three runs of a test build on a busy machine.

```sh
unshare -rn python3 benchmarks/unwell target/debug/hashferry return return return
```

| its copies, MiB | it [caught up](../crates/protocol/DESIGN.md#catching-up) in, s | the restart took, s | longest time between answers, s |
| --: | --: | --: | --: |
| 97 | 10 to 11 | 0.1 to 0.2 | 1.0 to 1.2 |

## Clients

Three [clients](../docs/serving.md) streamed points of a small job to five launchers on one loopback, at the default timeout. Each host in turn was struck, and came back. This is one run of a test build, on three cores of a busy machine.

```sh
python3 checks/promises --trial named_clients-1-0
```

| the host | longest time between a client's replies, s |
| --- | --: |
| runs rank 0, and is cut off from the other hosts | 4.8 |
| is destroyed | 7.1 |
| is cut off from all | 6.9 |
| is frozen | 7.4 |
| is cut off from the other hosts | 7.3 |

Nearly all of that is the [wait for a silent host](../crates/protocol/DESIGN.md#taking-over), which is longer once one has come back. Every reply had the bits of an undisturbed run.

## Hosts that join

Three clients streamed points of `ising-10m` to four launchers on one loopback, at P = 20 and the default timeout. Each host in turn was destroyed, with its packets dropped, and [replaced](../docs/growing.md#adding-or-replacing-a-host) under a new name. Then a fifth joined.
These are three runs of a test build, on four cores of a very busy machine. In one of them, each joiner received 100 Mbit/s. Replies came 0.5 to 0.8 s apart.

```sh
unshare -rn python3 benchmarks/joins.py target/debug/hashferry --mbit 100
```

| event | its copies, MiB | in after, s | at 100 Mbit/s | longest time between replies, s |
| --- | --: | --: | --: | --: |
| a host is destroyed | | | | 4.4 to 6.7, and once 9.7 |
| its replacement joins | 93 to 96 | 3.0 to 4.9 | 12 to 15 | 0.9 to 2.8 |
| a fifth host joins | 35 | 2.5 to 5.0 | 6.6 | 0.8 to 1.5 |

All 385 replies had the bits of an undisturbed run.
