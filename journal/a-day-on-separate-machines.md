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

An hour later, on other machines. Each run has one build and 10 or 14 gradients with default settings, and both programs have fat link-time optimisation. Each new program ran in turn with the release.

| | build, s | median gradient, s |
| --- | --- | --- |
| with the loop | 35.4, 33.3, 34.6 | 3.17, 3.48, 3.52 |
| `6feeafd2` beside it | 43.3, 38.5, 40.9 | 2.55, 2.78, 2.97 |
| without the loop | 37.1, 37.6, 36.5 | 3.06, 2.96, 2.79 |
| `6feeafd2` beside that | 41.3, 38.8 | 3.07, 2.83 |

**This time the loop cost a sixth.** The hosts were calm: without it, most machines lost 3% or less to the hypervisor. With it, every one that I looked at lost a tenth or more. That looks like a quota of one core, which the guest shares with its devices and which the loop uses up.
In a trace, nearly every exchange then had some machine that took 30 ms longer than the median, and a gradient had two stalls of 300 ms. I had taken one hour's two pairs for a rule.

A guest cannot see the quota, and while it spins it cannot see what halting would cost. It could try both in turn and let the leader choose, which I did not build. The loop is [an experiment](../experiments/warm-cores/README.md).

## What remains

**A gradient on 32 machines is as fast as the release's, and no faster.** It has 70 exchanges for 116, and sends about as many bytes. The first one after a build takes twice as long, since it also replays the build's own point to see whether later ones have strayed.
By these figures a day's work takes about 410 s with either program, where the aim is a third.

| tried for a gradient on 32 machines | gain |
| --- | --- |
| two fifths fewer exchanges | none |
| a third or a quarter of the messages | none |
| a core that never halts | from 1.4 times to a loss of a sixth, by the hour |

The slowest of 32 machines is busy for 65 to 85% of a gradient, and the typical one for 40%. So no change to the waits can gain more than a third. The rest is that machine's processor: about two fifths for the ranks, and the remainder for the tunnel and the router.
What could still gain is to give slow machines fewer ranks once a long series has shown their speed.

## The whole day

The figure above is counted from short runs of one circuit. What does a whole day take, in turn with the release, and on circuits with an angle for each gate? On one host the ranks share 32 cores and wait for no network, so it needs the same 32 machines.

## The question for 256 machines

Nothing of the new exchange has run on more than 128 machines. Is `ising-91m` at P = 4,096 faster there than under the release, and than on 32 machines? And is its largest process as small as on one host, where links cost no time?
With 16 ranks on each, that takes 256. The baseline is of an older commit and another hour, so both programs run in turn.

## The answers

The whole day ran with `945eb5a1`, on two sets of 32 machines. Each row has the seconds of each run, and then its median gradient.

| job | new | `6feeafd2` | ratio |
| --- | --- | --- | --- |
| `ising-91m` | 414, 517, 431; 2.5, 3.5, 2.7 | 514, 522, 456; 3.1, 3.0, 2.5 | 0.81 to 0.99 |
| `fermions-large` | 352, 331; 2.6, 2.6 | 505, 429; 4.1, 3.6 | 0.70, 0.77 |
| `long-wait-large` | 298, 367; 2.3, 2.9 | 600, 686; 4.5, 5.1 | 0.50, 0.54 |
| `disorder-large` | 913; 7.9 | 776; 6.7 | **1.18** |

**No job meets the third.** I had guessed gradients of a second for the three new circuits, and so had no time for three runs of each. A second run of `disorder-large` was at about 940 s and not yet done when I ended it.
That job has 7,000 terms a rank and some 210 stages, so it is all waiting. Whether the new code is slower there, or the hour was, one pair cannot say. Both programs left out slow machines in most runs.

On 256 machines, `588f403e` and the release each made one build and ten gradients:

| | build, s | median gradient, s | the largest agent, and the median one, MiB | worst rank, MiB |
| --- | --: | --: | --- | --: |
| new | 57 | 11.6 | 6.3, 4.7 | 3.5 |
| `6feeafd2` | 89 | 12.9 | 14.5, 12.5 | 3.6 |

The release's forerunner had once taken 20 s and 2 s there, so these machines were far worse than those. Each program left out four to six as slow, and one that was cut off for some seconds cost the new one a restart.
**Eight times the machines made the job slower under both.** More pairs at that hour would have measured the hosts and not the code, so I ended the run after one. The leader's 6.3 MiB are over the 5.0 of one host. It led two moves of ranks here, and I did not look for the cause.
