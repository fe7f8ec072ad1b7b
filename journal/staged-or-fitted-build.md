# A build by stages, or layer by layer with a fitted hash

## The problem

A replay goes by [stages](stages.md). The build could do so too, or keep one exchange for each gate and compile stages
afterwards. With a random owner hash nearly every gate's exchange crosses the network. But only the hash's leading bits
choose the machine, and those can be *fitted*: made 0 on most generators, while they still split the keys evenly. Counts
could not say which is faster, so both were built. The second is in [`experiments/fitted-build`](../experiments/fitted-build).

## The fit

It starts from a sample of keys, and from a pool of parities that are each nonzero on few generators. Each step adds the
parity that evens out the machines most for each layer that it makes cross. That takes 1 to 4 s in Python.

| job | layers with an exchange | crossing 32 machines | their share of the pairs | fullest machine / mean | crossing, and fullest, if fitted to a pilot |
| --- | --: | --: | --: | --: | --- |
| `ising-91m` | 2,369 | 177 | 16% | 1.06 | 334, 1.11 |
| `lattice-large` | 1,217 | 104 | 26% | 1.07 | 224, 1.14 |
| `chemistry-large` | 3,992 | 3,328 | 85% | 1.08 | 3,056, 1.90 |

The timed runs had every advantage. Their fit came from the finished job and is not in their times, and they skip the
exchange in which `keep` checks its flags. A pilot is the same circuit cut to 0.1 to 0.2 million terms, built in half a second.

## Figures

Stages are commit `3e21b70`. All are medians of three runs taken in turn, and a build includes its pruning and sizing. Every run
had the same terms and pairs. Values and gradients were within 2e-14 of the reference on `ising-91m`, and of each other on the rest.

**32 one-core virtual machines, P = 512, default commits.** Their traffic goes through tunnels that use their cores.

| job | design | build, s | evaluation, s | worst rank, MiB |
| --- | --- | --- | --: | --: |
| `ising-91m` | stages | 44.7 (41.3 to 50.9) | 4.1 | 14.1 |
| | layers, fitted | 21.6 (19.5 to 23.0) | 16.5 | 17.3 |
| | layers, random | 57.6 (56.6 to 66.0) | 36.9 | 16.0 |
| `lattice-large` | stages | 21.0 (18.8 to 22.9) | 2.2 | 3.97 |
| | layers, fitted | 6.3 (6.2 to 6.7) | 2.2 | 4.54 |
| | layers, random | 16.5 (15.1 to 21.5) | 10.0 | 3.93 |
| `chemistry-large` | stages | 10.5 (8.8 to 12.8) | 0.02 | 2.50 |
| | layers, fitted | 38.1 (28.3 to 45.1) | 6.5 | 1.65 |
| | layers, random | 49.6 (36.9 to 50.0) | 5.8 | 1.62 |

The fitted evaluations of `ising-91m` took from 9.7 to 17.2 s. With a pilot's fit, in one run each, `ising-91m` built in 27.4 s and
`lattice-large` in 7.6 s. Commit `3e21b70` lacks two changes to the routers that the layers had, so its builds may be too slow.

**One virtual machine with 8 cores, P = 8, `--no-commit`,** with three bits fitted.

| job | build, s: stages, fitted, random | last evaluation, s | worst rank, MiB |
| --- | --- | --- | --- |
| `ising-91m` | 62, 34, 40 | 2.3, 7.9, 7.7 | 664, 976, 978 |
| `lattice-large` | 12.1, 4.6, 5.6 | 0.60, 1.2, 1.7 | 118, 183, 157 |
| `chemistry-large` | 1.3, 0.7, 0.8 | 0.014, 0.023, 0.025 | 21.7, 19.6, 17.8 |

Minutes earlier the same machine had run all three about twice as fast, so only the ratios count.

## Compiling stages afterwards

The layers won two builds of three, so the second half of their design was timed as well. The pruned layers went to the
compiler of `PairTape`. Its plan was not replayed.

| job | stages | compiling on 32 machines, s | with the fitted build | by stages | compiling on one machine / the fitted build |
| --- | --: | --: | --: | --: | --: |
| `ising-91m` | 35 | 40.8 | 62 | 44.7 | 2.6 |
| `lattice-large` | 36 | 10.4 | 17 | 21.0 | 2.7 |
| `chemistry-large`, one run | 11 | 1.8 | 40 | 10.5 | 0.5 |

The progress line of `ising-91m` rose from 17 to 34 MiB meanwhile. That compiler is not tuned: it sends whole keys, and holds
12 bytes for each end of a pair beside the layers. To draw level on `ising-91m` it would have to be 1.8 times as fast.

## The choice

The build by stages, as the only engine.

| | wins |
| --- | --- |
| stages | `ising-91m` once there are two to five evaluations, and its memory by 18% on 32 machines and 32% on one. `chemistry-large` on many machines: the build 3.6 times, an evaluation 300 times. Any P, any placement, and no pilot. |
| fitted layers | The build of circuits with local gates: 2.1 and 3.3 times on 32 machines. Every build on one machine, 1.8 to 2.6 times. `lattice-large` on 32 machines outright, for 14% more memory. The memory of `chemistry-large`. |

Memory comes first, and the fit raises the worst rank above the random hash's, by 8% and 16%. A fit also holds for one number
of machines, which must be a power of two, and a pilot can mislead it badly, as on `chemistry-large`. The price is real: a job
with one evaluation on a lattice would finish in less than half the time with fitted layers.

## Wrong guesses

- **That the number of exchanges decides the build.** The fitted build of `ising-91m` makes about 13,500 rounds and the staged one
  under 520. The likely reason is that a layer inside a machine is cheap, one that crosses has a single partner machine, and nothing waits for all. Each
  round of a stage is all to all, and waits for the slowest machine.
- **That stages would cost little computing.** On one machine, where rounds are nearly free, they take twice as long as layers.
- **That a fitted hash doubles the worst rank,** as [the first attempt](pauli-owner-hash.md) found. That fitted all of the bits, blindly.
- **That an even final state is an even build.** With three bits fitted, `lattice-large` ends within 3% of even, and yet its
  worst rank holds 17% more. The cause was not traced; the fit sees nothing of how single layers lie.

## Left open

Stages whose hash shares fitted leading bits with the terms' homes would keep most of their moves inside a machine. That was not tried.
