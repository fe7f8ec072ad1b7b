# One engine for pairs

## The problem

A solver with its own table and arrays gets hashferry's memory and restarts, and none of the propagator's speed. `PairTape` was meant to close that gap. It was a second engine,
with its own pruning, stages and plan. It needed steps and declared state, so such a solver had to be written again, and a trial of that at `6feeafd2` gained nothing:
0.63 s and 117 MiB, against 0.56 s and 62 MiB on plain layers. About half of that time was the solver's own callbacks.

The aim is that [the solver on layers](../examples/cpp/own_arrays_on_layers.hpp) changes by under 50 lines. Its gradient should then be three times as fast as sparse MPI's and within twice the propagator's,
in no more memory than layers take.

## The baseline

`benchmarks/own_solver/compare.py` has 2,604,923 terms, 13.8 million pairs and 2,640 gates, at P = 4. All ways agree in their terms, and to 1e-9 in each value and slope. hashferry commits, and MPI does not.
These are medians of three runs in turn, with their ranges. They are from the dev profile, on four cores of a busy virtual machine with an AMD EPYC, so wall times are left out.

| | a job of one point, CPU s | a gradient, CPU s | largest process, MiB |
| --- | --: | --: | --: |
| layers | 8.4 (8.0 to 8.8) | 1.81 (1.76 to 2.02) | 62.7 |
| layers, an earlier set | 8.3 (8.1 to 9.2) | 1.62 (1.57 to 1.73) | 62.3 |
| sparse MPI | 8.7 (8.3 to 9.9) | 2.15 (0.94 to 2.36) | 86.9 |
| sparse MPI, the earlier set | 7.0 (6.4 to 8.8) | 1.09 (1.05 to 1.28) | 87.0 |
| the propagator, with `"errors": false` | 3.7 (3.7 to 4.2) | 0.305 (0.25 to 0.35) | 24.9 |
| the propagator, with errors | 3.8 (3.6 to 3.9) | 0.323 (0.32 to 0.36) | 25.0 |

MPI spins while a partner lacks its core, so take its earlier set: about 1.1 CPU s. **Three times as fast is then 0.36, only a fifth over the propagator's own time.** That is the harder of the two aims, and leaves no room for
stages that are much shorter than the propagator's. The twin is MPI at its best, with one known partner for each gate. The trial's twin looked for its senders.

My first script gave the propagator all eleven points in its job. Eight then shared a pass, and its peak was 105 MiB. The script now asks for one point at a time.

By their code, layers and MPI are slow for the same reasons. I have not profiled them. Each gate scales every term that it acts on, in three passes over arrays that miss the cache. No pair is pruned.
And the passes take 5,280 exchanges. The propagator's plan drops pairs that cannot reach the value, applies all cosines between two pairs as one
factor, and works on blocks that fit the cache.

## The design

The pruning and the replay never see the propagator's rows. They take a `Record`, a `Circuit` and the worths. So the missing piece was a second writer of the record, the *filing*.
[The manual](../docs/pairing.md) has the calls.

| the pruning needs | the propagator has it from | a pairing has it from |
| --- | --- | --- |
| stages of at most 64 gates, with each group whole on one rank | its classes | the same classes, to whose ranks it sends the visits |
| a block's pairs in order of gates | its blocks | a retained layer for each gate |
| each pair's sign | `Algebra::signs` | the lowest bit of each end's tag |
| each visit's link to the same term's visit before | the row's latest visit | an id that it keeps for each of the solver's slots |
| the cosines of terms that a gate acts on and does not pair | the circuit's tests and angles | the same `Circuit`. That is the price of the speed |
| the worths | `Algebra::worth` | the solver's list, through *ports* |

`add` holds up to 64 layers, and then files the oldest of them as a stage:

1. One pass over their ends counts the pairs, and notes the first gate of one slot in 64. That sample is hashed into classes, and the classes into 256 buckets or one for each rank.
   The stage is the longest whose fullest bucket is over the mean by at most 5,120 visits, or by half. The rule reads no budget and no clock, so bits repeat.
2. Each slot that the stage pairs becomes a *visit*: its key, its latest id, and the mask of the gates at which it is a pair's first term. The second is the key XOR the shift, so no pair is sent.
3. Visits go to the ranks of their classes in up to 64 rounds, each with whole classes. That rank finds the partners in a table, and writes a block for each pile of about 1,024 visits.
4. The new ids go back along the route.

A kernel takes the same way, with three differences. Its classes are whole cosets, since it has no tests. A pair that creates a term is always kept, since `turn(v, 0)` need not equal `idle(v)`.
And its blocks have levels in place of runs of gates, so that one call takes many pairs.

## Where the first design was wrong

It was written on paper first. Building it changed these parts:

| on paper | built | why |
| --- | --- | --- |
| a `worth` callback, called on any rank throughout the pruning | a list of slots and worths, given once | A request for the value already names a rank and a slot. So the plan holds that *port* in place of the worth, and one round after the pruning fetches the worths. No binding needs a callback, and a kernel's inputs and outputs use the same ports. |
| a `start` call, and a loop for the pruning | neither | The first `add` finds the circuit's terms among the keys, and the first evaluation prunes. |
| the sign from the source's tag alone | from both ends' tags | Each rank can then make its masks with no message. It is also what a tape's layers had. |
| halve a stage whose post is uneven | search its length on a sample | The size of a post shows a full rank, but not a class that is too large for the cache. |
| one post a stage | up to 64 rounds | The last stage has 2.1 million visits. All at once, a rank would hold 17 MB of them, and as much again on their way. |
| 5 bytes for each slot | 8 | The other 16 bits are a hash of the key. A solver that compacts its table between two stages leaves all pairs in order, and would get a wrong answer without a word. |
| a prefix for each region of the record, the plan and the replay | `Save::within` and `engine::within` | They would have needed a prefix at some 50 places. None of them changed. |
| journals go on | every cut is an image, once a pairing has work | The propagator does the same, so that a later version may send other bytes. I also expected a restored plan's extra reductions to break a journal, but the fault property passed with that rule taken out. |
| an output of a kernel knows its next layer | it is idle up to its user's stage, and then up to its pair | That takes two calls of `idle` in place of one, and no column. |
| a gate's number is its layer's | the writer lists the rotations that it leaves out | `CircuitWriter` drops the gates that can act on no term. That is 736 of the example's 2,640. |

## What went wrong

- **A pair that was given from both ends passed the filing.** I had counted on the second end being paired twice. But the first term's two bits fell together in its mask, and both copies became one pair.
  Only the check against the solver's own value caught it. The masks now refuse a bit that is set already.
- **Two terms that nothing has reached.** The pruning takes a pair that creates both of its terms to be impossible, and would ask visit 0 for a value. A solver with no threshold has such pairs. They are 0 at every point, so the filing drops them.
- **An old tape was saved before it was converted.** `compile` takes a digest of all state before it fetches its arguments, and I had asserted that nothing could look at the tape by then.
- **Restoring takes all ranks, and a garbage collector may have freed a part on only some.** Such a part is now left unread. I found that by reading, and no test has it.
- `Visits::pack` was the dearest part of the filing, at 8.6% of the job, since the slots of one round lie far apart. It now prefetches. I did not time that by itself.

## Old folders

One reader turns an old tape into a record, and the pruning then runs as usual. A stage of the old engine had whole groups, so it is copied in runs of 64 layers on its own rank. Its old round then carries ids in place of values.
A compiled tape had dropped its shifts, but any pair of a layer shows its own. An unfinished pass starts again from the inputs, which both directions had left in place.

Besides the stored folders, I stopped `6feeafd2` at every safe point from the end of the recording on, and finished each folder with the new code. That was 67 folders of `own_index.cpp`, whose answers agreed to 1e-12.
So did 194 folders of six drawn programs, to the bit. Their tapes have no keys.

## Measured

These are wall seconds at `c2199d57`, on a quiet virtual machine with 32 AMD EPYC cores, from a release build without LTO. Each cell has three runs, made in turn. The propagator has `"errors": false`.

| 2,604,923 terms, P = 4 | gradient | build | largest process, MiB |
| --- | --- | --- | --: |
| a pairing | 0.083, 0.077, 0.077 | 2.55, 2.22, 2.23 | 58 |
| layers | 0.315, 0.285, 0.296 | 1.27, 1.08, 1.24 | 63 |
| sparse MPI | 0.261, 0.192, 0.225 | 1.01, 0.81, 0.90 | 87 |
| the propagator | 0.092, 0.082, 0.086 | 0.81, 0.76, 0.75 | 25 |
| the same with errors | 0.096, 0.091, 0.114 | 0.81, 0.75, 0.97 | 25 |

| 96,786,279 terms, P = 32 | gradient | build | largest process, MiB |
| --- | --- | --- | --: |
| a pairing | 0.61, 0.59, 0.67 | 28.0, 24.8, 25.9 | 262 |
| layers | 9.58, 8.96, 9.99 | 12.0, 12.8, 15.0 | 289 |
| sparse MPI | 6.62, 6.59, 7.67 | 9.9, 8.9, 11.6 | 352 |
| the propagator | 0.65, 0.63, 0.66 | 5.8, 5.8, 6.6 | 103 |

The other languages have simpler builds. Their three small jobs ran side by side, and each large one ran once. The propagator's gradient, run just after each, is in brackets.

| | small gradient | MiB | large gradient | build | MiB |
| --- | --- | --: | --- | --: | --: |
| C | 0.124, 0.105, 0.120 (0.118, 0.106, 0.124) | 49 | 0.59 (0.62) | 44 | 212 |
| Rust | 0.106, 0.120, 0.095 (0.100, 0.091, 0.113) | 63 | 0.69 (0.81) | 34 | 251 |
| Python | 0.128, 0.097, 0.132 (0.091, 0.086, 0.124) | 82 | 0.69 (0.79) | 53 | 282 |

| aim | outcome |
| --- | --- |
| within twice the propagator's gradient | met. It is the same replay, and takes the same time |
| three times as fast as sparse MPI | met at 97 million terms, with 11 times. **Missed at 2.6 million,** with 2.5, 2.9 and 3.1 times. The propagator itself has 2.6 there, so only a faster replay can close that |
| no more memory than layers | met in C++, by 8% and 9%. The other languages have no twin on layers |
| under 50 lines changed | **missed.** `own_pairs.cpp` has 48 lines of code beside its `main`, and ten more changed in the two headers |

The filing and the pruning double the build. In a profile of the small job, the filing's own functions had a fifth of all samples before the prefetch. They find every pair's partner again in a table, and unpack each layer three times.
That is the next thing to gain. Limits of 2,000, 20,000 and 80,000 visits for a class gave 31, 30 and 30 stages, and gradients that the busy machine could not tell apart.

`own_index.cpp` shows what the change did to a `PairTape`, at 1.6 million terms and P = 4 on the busy machine. Its largest process fell from 60.5 to 54.3 MiB. A job of one point took 9.4, 10.0 and 10.3 CPU seconds
at `6feeafd2`, and 11.3, 11.1 and 9.7 now. A gradient's time was within the noise. The tape's pruning, cutting and plan are gone, and a reader of 373 lines has come.

The fault property failed, as it should, when a resumed pairing was made to forget its slots' ids. The pairing has no step in the agents' protocol, so it is not in the simulation.

## Rejected

| option | why |
| --- | --- |
| Tune `PairTape`, and give it a rotation | It would need factors, packed blocks, placement and shelves. That is the replay, written twice. |
| Compile all layers in one call after the build | It is the least change to a solver. But all layers and the filing are then in memory together, and no commit can fall within the call. Calling `add` late gives the same, for whoever wants it. |
| Let the solver cut stages and make its pairs local | Its terms would have to move between its own tables. That is the propagator's build. |
| Send pairs and not visits | Each would carry a key and two ids, and a term with several pairs in a stage would be sent several times. |
| Callbacks only | `idle` runs for each visit and each gate that acts on it. Looking that up is the plan's main gain. |
| Learn the cosines by watching the solver's values | A ratio at one point says nothing of another point, or of a term that is 0. |
| Let the library own the safe points, with a hook for the solver's regions | The solver would resume within a call that it cannot enter again without steps. |
| Keep the old engine for old folders | It is the second engine still. |
