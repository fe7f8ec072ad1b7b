# A day's work on separate machines

## The question

A day's work is 3 builds and 100 gradients. On 32 machines a build of `ising-91m` takes 30 to 40 s and a gradient 3, so the gradients are three quarters of it.
[The last profile](the-new-exchange-on-separate-machines.md) had only two, with errors off, a trace and a sampler, just after the plan's commit.

Where does a machine's only core go in a long series of gradients, each with its error and its commit? And do fewer, larger messages or fewer bytes turn into time?
One host cannot say, since there a message costs microseconds and no machine is slower than another. 32 machines are the fewest with 16 ranks on each at P = 512.

## Where the core goes

`4cfacf1f` without link-time optimisation, by `benchmarks/day.py`. In 15 s of gradients, which took 3.5 s each:

| machine | its own code | kernel | stolen by the hypervisor | idle |
| --- | --: | --: | --: | --: |
| the median | 3.0 | 2.9 | 0.5 | 8.5 |
| the slowest processor | 4.8 | 4.5 | 0.6 | 5.2 |
| the two that lost the most | 2.9, 3.4 | 3.1, 3.3 | 5.2, 4.0 | 4.0, 4.4 |

All sent the same 35 MB and 3,200 packets a gradient, within a tenth. So the machine that sent 1.7 times as much in earlier runs was not uneven work in the replay.
A profile of a quick machine was flat: 70% idle, 12.5% ranks, 9% tunnel, 5% router and 1.6% agent, with no function over 2%. An error and a commit for each point add little.

## What was tried

Each run has one build and 12 gradients. They ran in the order narrow, warm, plain, twice over.

| | build, s | median gradient, s | slowest gradient but the first, s |
| --- | --- | --- | --- |
| plain | 40.9, 41.5 | 5.13, 4.58 | 7.9, 6.0 |
| always two hops, so 10 messages an exchange for 31 | 55.8, 48.0 | 4.64, 5.11 | 10.1, 6.0 |
| always three hops, so 7 | 43.1 | 5.93 | 10.2 |
| plain, beside a loop of idle priority that keeps the core *warm* | 34.5, 39.4 | **3.41, 3.43** | 3.7, 3.6 |

**Fewer messages gain nothing.** But a core that never halts does. A virtual core that halts gives its real one away, and must queue to get it back, thousands of times in a gradient. Much of the stolen time is that queue.

## A warm core in the product

A router now starts such a loop by itself. Does that gain as much, and what does a day's work then take beside the release? The same 32 machines are needed, since only a hypervisor with other guests makes a halted core wait.
