# An image or a journal

These figures are from before stages. Today [the propagator keeps no journal](the-propagator-keeps-no-journal.md), and other solvers do.

## The problem

`--commit-every 1` must be practical, and write bytes in proportion to the traffic. An image writes the state. A journal
writes the frames that arrived, but it grows without end, and recovery must run all its rounds again.

## The two, measured

`benchmarks/recovery.py pace`, with the patches in `experiments/image-or-journal`. The product's own figures are in
[another entry](recovery-runs.md#the-pace-of-commits). The load on the machine moved tenfold between these runs, so
the bytes can be compared, and the times only where they differ greatly. A run that was stopped gives all that its agent
had written.

| job | every | images alone | a journal alone |
| --- | --: | --- | --- |
| `ising-10m`, P = 16, 28,602 rounds | 1000 | 5.7 s, 4.2 GB | 12.4 s, 4.2 GB |
| | 100 | round 24,786 at 15 s, 19.5 GB | 9.6 s, 4.8 GB |
| | 10 | round 14,508 at 15 s, 21.6 GB | 12.2 s, 4.8 GB |
| | 1 | round 1,761 at 15 s, 24.9 GB | 10.9 s, 5.0 GB |
| `xor-9m`, P = 32, 25,005 rounds | 1000 | round 17,000 at 10 s, 1.2 GB | 11.2 s, 1.9 GB |
| | 100 | round 11,900 at 10 s, 6.3 GB | 10.6 s, 1.9 GB |
| | 10 | round 5,010 at 10 s, 1.5 GB | 17.5 s, 2.0 GB |
| | 1 | round 5,011 at 10 s, 15.8 GB | round 20,732 at 25 s, 3.2 GB |

The two meet near 1,000 rounds a commit. At the default pace these jobs' commits are thousands of rounds apart, so they are always
images, and nothing is recorded. On `ising-10m` the mix writes 0.7 times the bytes of the better pure form at 1,000, as
many at 100, and 1.5 times as many at 10 and 1. That is the price of its bounds on disk and on recovery.

## When to write the next image

Bytes written by `ising-1m` on 4 processes, under each rule for ending a journal:

| an image is due once the journal passes | every 100 | every 1 |
| --- | --: | --: |
| never | 320 MB | 376 MB |
| the rewritten part of the last image (the first rule) | 636 MB | 794 MB |
| the same, kept apart for cheap safe points | 636 MB | 807 MB |
| 4 times the rewritten part | 495 MB | 571 MB |
| 4 times all that the last image wrote, kept apart for cheap safe points (chosen) | 377 MB | 487 MB |

The first rule assumed that appended data is free, since some image must write it anyway. That is wrong when it is dropped
soon: `pauli` drops the build's layers after pruning, and an evaluation's saved values at its end. I expected most of the
gain from telling cheap safe points apart, and that alone gained nothing.

Calling the solver's `save` at every cut would give the exact size. It was not built: a solver may take that call to mean
that its regions were stored, and name them with `keep` the next time.

An image is also due after 5 s, which bounds what recovery repeats, and when one cut's frames pass half an image, which
bounds the memory that holds them.

## The reduction at each cut stays

All ranks must make the same choice, so each cut costs a reduction, and under `--commit-every` a paused rank holds up all
others at the next cut. I had guessed that this was most of the gap to a journal alone. On `ising-10m` at P = 16 and one
round a commit, in single runs taken in turn, it is about a fifth of the time:

| | time | written |
| --- | --: | --: |
| a journal alone, no reduction | 7.9 s | 4.7 GB |
| a journal alone, with an idle reduction at each cut | 10.0 s | 4.7 GB |
| the product | 11.2 s | 6.6 GB |

The soft reasons for an image, its age and the journal's length, could travel as an order from the agents. The hard one
cannot: a rank whose frames outgrew its buffer has no journal to give at *this* cut, and the others have passed it. Three
ways round that were weighed on paper.

| option | what it costs |
| --- | --- |
| Spill frames to the agent, so that a journal is always whole | Between two cuts the disk takes all traffic, without a bound, which is what images are there to prevent. |
| That rank voids the cut, and the agents order an image soon after | A cut that the user asked for is skipped. Void cuts never commit, so the bound of 256 must be lifted until the image arrives, or the job hangs. |
| Each rank chooses for itself | It [breaks ordinary solver code](safe-points.md). |

The second is the one to build if the barrier ever matters. It changes which cuts may be committed, the core of the first
promise, for a gain under one option that is not the default.
