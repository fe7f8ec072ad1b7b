# Where the time goes

## The question

On one host of 32 cores, all ranks and routers share the cores, and the network is a copy in memory. That cannot tell whether separate machines
compute, send or wait, nor how long the last of them keeps the others. So the main job runs on 32 machines at P = 512, and on 256 at P = 4,096.

## The method

The machines are virtual, with one core and 4 GiB each, and 16 ranks on that core. Their network is a tunnel that runs on the same core, with a round trip of 2 ms.
The commit is `e620749f`, which differs from `6feeafd2` only in its trace. Commits are the default ones, errors are off, and every answer was checked.

```sh
benchmarks/hosts.py --hosts 'host[01-32]' --jobs ising-91m -n 512 --repeats 3 --phases runs   # on every host
benchmarks/phases.py runs/trace-7431.json all-hosts/*/usage-7431.json
```

All machines meet at every exchange, so they finish each phase together, and a phase's long tail lies within its steps. So the columns add up, over a phase's steps,
the time until half of the machines had finished computing, until 90% had, and until the last had. The rest is the exchange after the last one has come.
The uses of a core are sampled from `/proc` five times a second. They cover the whole phase, since a step is shorter than a sample.

**The limit** has three parts, which cannot overlap on one core:

- the ranks' own code, as measured here. It is no floor for a better algorithm.
- 120 bytes a term in a build and 7 in an evaluation, which is what today's stages must send, at 7 ns of CPU a byte in the tunnel
- one wait for each stage each way, so 122 and 58, at about 8 ms. That is a round trip and 31 messages of 0.22 ms.

The bytes, the two prices and the waits come from an earlier count and profile of these machines, and were not measured again.

## Before the speed work

Seconds, on 32 machines at P = 512. `ising-91m` is the middle one of three runs, whose builds took 29.7, 30.5 and 31.0 s. The billion is one run, with
`"max_weight": 16` and a `min_coefficient` of 1.6e-5. Each run has two evaluations and its last commit.

| | exchanges | took | limit | half | 90% | last | long tail | after the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-91m`: finding the pairs | 183 | 20.0 | 5.7 | 7.9 | 14.2 | 16.9 | 2.8 | 3.1 |
| pruning | 185 | 10.5 | 3.0 | 5.1 | 7.3 | 8.8 | 1.5 | 1.8 |
| two evaluations | 234 | 5.8 | 1.9 | 2.2 | 3.7 | 4.6 | 0.9 | 1.2 |
| 1.16 billion: finding the pairs | 493 | 196 | 65 | 86 | 133 | 168 | 35 | 28 |
| pruning | 310 | 61 | 25 | 34 | 42 | 47 | 6 | 14 |
| two evaluations | 264 | 36 | 9 | 22 | 27 | 32 | 5 | 4 |

What the core of a mean machine did meanwhile:

| | ranks' code | kernel for ranks | routers | commits and the agent | tunnel and other kernel work | on disk | stolen by the host | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `ising-91m`: finding the pairs | 18% | 10% | 4% | 3% | 20% | 0.2% | 3% | 43% |
| pruning | 16% | 6% | 4% | 4% | 23% | 0.3% | 3% | 44% |
| two evaluations | 12% | 3% | 5% | 2% | 23% | 0.2% | 2% | 52% |
| 1.16 billion: finding the pairs | 22% | 11% | 4% | 4% | 18% | 0.1% | 5% | 36% |
| pruning | 25% | 4% | 5% | 2% | 22% | 0.1% | 4% | 38% |
| two evaluations | 12% | 5% | 3% | 5% | 25% | 0.1% | 5% | 44% |

A core is idle only while all of its ranks wait in an exchange. The ranks of the billion waited for a commit for 0.2 s in all.

**Single requests.** A served `ising-91m` answered 111 points one at a time. The typical one took 1.94 s, the slowest 1% took 3.28 s or more, and the slowest of all 8.57 s. The limit is 0.9 s.
That was on other machines of the same kind, by `benchmarks/fault_a_minute.py --faults none`.

**Why the last ones were last.** They were slower, and had no more work. No fault occurred.

| | its part of the long tail, s | sent, MB | ranks' code, s | stolen, s |
| --- | --: | --: | --: | --: |
| `ising-91m`: the worst machine | 0.63 | 583 | 7.5 | 3.3 |
| the median | 0.12 | 583 | 5.9 | 0.7 |
| 1.16 billion: the worst three | 9.7, 9.6, 7.3 | 7,598 | 72 to 79 | 29 to 37 |
| the median | 0.5 | 7,577 | 62 | 12 |

### On 256 machines

This is `ising-91m` at P = 4,096, and the only one of three runs that ended within the 62 s that each was given, which include writing the trace. An earlier commit built it in 18 to 22 s on
such machines, so this was a bad hour. The largest agent had 19.3 MiB with its trace, and the worst rank 2.9.

| | exchanges | took | limit | half | 90% | last | long tail | after the last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| finding the pairs | 207 | 20.9 | 1.5 | 13.4 | 16.4 | 19.7 | 3.3 | 1.2 |
| pruning | 178 | 19.0 | 1.2 | 10.6 | 13.1 | 17.2 | 4.1 | 1.8 |
| two evaluations | 126 | 9.6 | 1.2 | 5.1 | 6.0 | 8.0 | 2.0 | 1.6 |

| | ranks' code | kernel for ranks | routers | commits and the agent | tunnel and other kernel work | on disk | stolen by the host | idle |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| finding the pairs | 4% | 2% | 2% | 2% | 20% | 0% | 3% | 66% |
| pruning | 3% | 4% | 2% | 2% | 18% | 0.1% | 3% | 67% |
| two evaluations | 3% | 1% | 2% | 1% | 20% | 0% | 3% | 70% |

Every machine sent 125 to 129 MB. The one that was last most often lost 25 s to its host, where the median lost 0.7, but it made only 0.8 s of the tail. No other made over 0.4 s.
The trace counts a machine as computing until its last rank comes to the next exchange. Its ranks ran for 3 s in all, so nearly all of the column "half" is the end of the exchange before.
**An exchange takes about 100 ms here, whatever it carries.** The pruning's 68 reductions took 6.8 s, and ranks sent 11.4 GB in them, against 4.1 GB in its posts.

## What follows

1. **It is 3 to 4 times the limit on 32 machines, and 13 times on 256.** The long tail is only a seventh and a fifth of the time. Moving or repeating the slow machines' work can gain no more than that.
2. **Machines mostly wait,** and in most steps half of them are done in half the time that 90% take. Few machines are slow throughout, so the slow half changes from step to step. Each wait pays for
   that step's slowest, which calls for fewer waits and for work that can go on across one.
3. **The ranks' code is a third of the busy time.** The tunnel and the kernel's other work are more than that, and the kernel's work for ranks, which is mostly fresh pages, is half as much. So messages and page faults come before kernels.
4. **The disk is no limit** at these sizes.

## What went wrong

The first set of traces was lost, since the machines were given back before the copy of the first one's files had been checked. Its builds took 28.0, 33.8 and 35.1 s, and the billion's 281 s.

On 256 machines, one lacked the program at first, and the others waited for it through three runs. Check that every machine can run it before the first.
