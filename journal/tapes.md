# Tapes

## The problem

The speed of both bundled solvers lived in code that a user would have had to write again. Waves took a builder, a carry, a
deferral, a drain loop and arithmetic on handles, their thresholds sat in `synthetic`, and C and Python had none of it. Stages
existed only for solvers that hand their whole build to the propagator.

## Two types

The sketch was one tape with a mode. The two modes share almost no signature: one takes sends and a weight, the other takes
askers, prunes, and needs four functions. So there are two types, which share the index callback and the list of layers.

## Waves

**Who knows the load.** The length of a wave follows from the slots and from the share that sends.

| option | verdict |
| --- | --- |
| The solver states both | One more thing to get wrong, and wrong for an index that grows. Kept as an option, since `plan` must predict `synthetic` without running it. |
| The tape measures them | The default. It takes one reduction for 16 layers or more, and slots are the largest slot seen. A wave is never longer than all before it, so a light first layer cannot make a huge one. On `uniform-9m` at P = 8 it ends with the same 33.6 MiB of routes as the stated schedule. |

**An index that grows.** A wave looks its keys up when it leaves, so a layer cannot depend on keys that the one before it
made. `synthetic` never does, and the porting guide's solver always does. By default the tape therefore sends each layer's keys
at once, and builds the wave from the addresses that come back. An address holds the owner as well as the slot, or
combining would merge equal slots of different ranks. `has_fixed_index` saves those two exchanges.

**One function for both directions.** `synthetic` had a fused kernel for each. The tape asks only for `to = weight * from`,
and lends the values in place when senders are consecutive. I expected the extra pass going backward to cost some percent.
It did not show: best evaluations at P = 2 on a busy host, before and after, were 0.54 and 0.55 s on `uniform-9m`, 0.43 and
0.41 on `xor-9m`, and 0.44 and 0.46 on `zipf-9m`. Answers, routes and peaks are the same.

**Python.** A callback into numpy for each run of 256 sends was ruled out on paper: hashing a weight takes about 16 array
passes, for a budget of 12 ns a send. The tape stores a weight for each send, whose tag is its place. That is fast, and
triples the memory of this job.

**C.** Its weight function takes 16% of the samples at P = 1. I guessed that it waited for its keys, which Rust fetches
ahead and C cannot. Fetching by hand left it at 16%, and a path for consecutive slots made it 18%, so the example has neither.
Why C is 1.34 times the bundled solver at P = 64 on 8 cores, and 1.09 times at P = 8, was not found.

**Folders of 0.1.0.** Their waves have today's format, and could have been adopted. That would have needed a public way
to forge a tape's position, so they keep their results and build again, as after a resize.

## Stages

This engine has since given way to [the propagator's pruning](one-engine-for-pairs.md).

**Prune first.** The propagator prunes stage by stage, on classes that it gets from the algebra. A tape knows only the pairs
that were asked for, so it has to use whole cosets, and those are smallest after pruning. Pruning layer by layer costs one
exchange a layer, beside the three that the solver's build has just spent. The basis of shifts, the groups and the packed
keys are the propagator's.

**What a kernel needs.** A stage runs away from a term's owner, so slots mean nothing there.

| option | verdict |
| --- | --- |
| A tag for each term, and the layer at which it was last touched | The solver would need a table by tag on every rank. |
| The key, and the run of layers that passed the term by | Chosen. It is one function beside the pair's. |
| Applied by the stage that receives the value | Compiling goes backward, so a visit knows its next use and not its last. The sender applies it. The inputs are then just a stage without pairs, and nothing is applied to a term that is still 0. |

For the gradient, a stage's inputs stay, and each block of about 2,048 terms runs forward again with a log. Pairs are sorted
by depth in their block and not by layer, which makes fewer and longer calls.

**How long a stage is.** It is searched for, with one reduction of P counts a try. Counted on `own_index 8 20 4e-4` at P = 32,
with 3.75 million kept pairs:

| fullest rank, beside 4,096 pairs | share of all pairs | stages with pairs | sum of the fullest / sum of the means | peak, MiB |
| --- | --- | --: | --: | --: |
| 1.5 times the mean | 1/16 | 30 | 1.68 | 10.9 |
| 1.5 | 1/8 | 24 | 1.87 | 12.2 |
| 2 | 1/8 | 24 | 1.98 | 12.5 |
| 3 | 1/8 | 22 | 2.39 | 13.9 |

I had guessed that balance ends most stages. In the heavy middle of the circuit the share does. The first row stays, since
memory comes first.

**Against layer by layer.** The rival in `benchmarks/tape` has the same kernel, is as lazy, and skips the same pairs, which
leaves it 1,542 of 3,520 layers. [The figures](#measured) are 6 to 8 times apart, and not the 47 times of
the exchanges: on that network an exchange among all 32 machines takes about 20 ms, and one with a partner 3 ms. One run
in four of the tape met a slow spell, in which its build took 86 s in place of about 33, and an evaluation 3.3 s.

## Left undone

- A tape does not move to another P. It could be recorded again in a `build`, but most commits fall within a pass, and the values
  in the middle of a wave or a stage mean nothing at another P.
- Recording pairs is layer by layer, and takes most of the example's time on separate machines.

## Measured

These figures are of the release `752b25e`, not of today's code.

### Stages on 32 machines

`own_index 8 20 2.5e-4 N` has 2.25 million terms, 3,520 layers and 10.7 million pairs. Its rival,
[`layer_by_layer.cpp`](../benchmarks/tape/layer_by_layer.cpp), has the same kernel and skips the same pairs. Both ran with
`--no-commit` on 32 virtual machines of one core, joined by a software tunnel that is far slower than a real network. Speeds
there differ by over twice between runs.

| P | replay | exchanges in a pass | value and gradient, s: median and range | evaluations | worst rank, MiB |
| --: | --- | --: | --- | --: | --: |
| 32 | in stages | 33 | 1.5 (0.8 to 4.5) | 16 | 22.1 |
| 32 | layer by layer | 1,542 | 9.1 (8.1 to 11.1) | 6 | 42.8 |
| 512 | in stages | 30 | 2.2 (1.6 to 2.2) | 3 | 4.0 |
| 512 | layer by layer | 1,542 | 17.2 (16.8 to 17.6) | 2 | 4.6 |

With commits on, the first row took 1.1 to 2.1 s. Recording and compiling took 29 to 86 s.

### Waves on one machine

`sparse_layers 9000000 5000 500 8` solves the job `uniform-9m`. These are seconds for a forward and a backward pass with
`--no-commit`, on 8 cores of a shared AMD EPYC virtual machine: the median and the range of 6 runs at P = 8, and of 2 at P = 64.

| solver | P = 8 | P = 64 | worst rank at P = 8, MiB |
| --- | --- | --- | --: |
| `hashferry solve` | 0.21 (0.15 to 0.27) | 0.92 (0.91 to 0.93) | 64 |
| C, `-O3 -march=native` | 0.23 (0.20 to 0.29) | 1.23 (1.20 to 1.26) | 73 |
| C, `-O2` | 0.34 (0.26 to 0.37) | 1.31 (1.28 to 1.34) | 73 |
| Python, the replays alone | 0.23 (0.16 to 0.30) | 1.04 (0.99 to 1.08) | 215 |

All but Python hash each weight as they go, and their times include drawing the values and summing the results. Python
stores 8 bytes for each weight.
