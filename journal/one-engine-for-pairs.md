# One engine for pairs

**This is a design on paper. None of it is built.** Only the baseline was measured. All other figures are estimates, and are marked so.

## The problem

A solver with its own table and arrays gets hashferry's memory and restarts, and none of the propagator's speed. `PairTape` was meant to close that gap. It is a second engine,
with its own pruning, stages and plan. It needs steps and declared state, so such a solver has to be written again, and a trial of that at `6feeafd2` gained nothing:
0.63 s and 117 MiB, against 0.56 s and 62 MiB on plain layers. About half of that time was the solver's own callbacks.

The aim is that [`own_arrays.cpp`](../examples/cpp/own_arrays.cpp) changes by under 50 lines. Its gradient should then be three times as fast as sparse MPI's and within twice the propagator's,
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

## What the pruning and the replay need

They never see the propagator's rows. They take a `Record`, a `Circuit` and one method of the `Algebra`. So the missing piece is a second writer of the record.

| they need | the propagator has it from | a solver gives it as |
| --- | --- | --- |
| stages of at most 64 gates, with each group whole on one rank | its classes | nothing. The library moves the visits |
| a block's pairs in order of gates, with visits numbered as pairs first name them | its blocks | a retained layer for each gate |
| each pair's sign, as which end is `from` | `Algebra::signs` | bit 0 of the layer's source tags |
| a key for each group | its rows | its array of keys by slot, lent for the call |
| each visit's link to the same term's visit before | the row's latest visit | nothing. The library keeps one id for each slot |
| the cosines of terms that a gate acts on and does not pair | the circuit's tests and angles | the same `Circuit` |
| stage 0, with its coefficients | the observable | the circuit's terms, and their slots |
| the last visit and the worth of each term that counts | `Algebra::worth` | the same callback. It is called on any rank |

A replay works a lone term's cosines out from its key and the gates' tests. So a solver that takes the built-in rotation must describe its gates. That is the price of the speed.

## The calls

The new part is a `Pairing`. It has no safe points and no steps. It is a `Part`, so it can be declared, and it can also be named at a solver's own safe points, like [a shelf](a-shelf-for-solvers.md).
Each long call does one stage and returns, so the solver's loop has its safe point.

```rust
let mut pairing = Pairing::new(world, Arithmetic::Rotations(circuit))?;  // or Arithmetic::Called(options)
pairing.restore("pairs", &mut world.saved())?;
pairing.start(world, &input_slots, &keys)?;                              // in a new job
pairing.add(world, layer, &keys)?;                                       // for each gate, in order
while !pairing.prune_some(world, &keys, &mut worth)? { safe_point() }    // only its first step reads the keys
while !pairing.evaluate_some(world, &[point])? { safe_point() }
let Evaluation { value, gradient, .. } = pairing.results()[0];
world.safe_point(|save| pairing.save("pairs", save))?;
```

```c
hf_pairing_new(world, circuit, &pairing);
hf_pairing_restore(world, "pairs", pairing);
hf_pairing_start(world, pairing, slots, count, keys, key_count);
hf_pairing_add(world, pairing, layer, keys, key_count);
hf_pairing_prune_some(world, pairing, keys, key_count, worth, context, &is_done);
hf_pairing_evaluate_some(world, pairing, point, &value, gradient, &is_done);
hf_region region = {"pairs", pairing, 0, HF_PAIRING};
```

```python
pairing = hashferry.Pairing(world, circuit)
pairing.restore("pairs")
pairing.start(slots, keys)
pairing.add(layer, keys)
for _ in pairing.pruning(keys, worth):
    world.safe_point({"pairs": pairing})
for _ in pairing.evaluating(point):
    world.safe_point({"pairs": pairing})
value, gradient = pairing.results[0].value, pairing.results[0].gradient
```

`add` takes the layer over. The solver may replay it until the next `add`, which is all that its build needs. So layers never pile up.

The example then gains the circuit (about 8 lines), `worth` (4), the handle with its region and restore (5), `start` and `add` (3), and the two loops (12). It loses `turn_back`, `evaluate`, `slots_after`
and the list of layers. Count the lines that are added or changed with `git diff --numstat`, and give the deleted ones beside them.

## Filing a stage

`add` holds up to 64 layers. With the 64th, or at the first `prune_some`, it files the oldest of them as a stage:

1. Each rank reads its ends from those layers. For each slot among them it makes one *visit*: the packed key, the id of the slot's latest visit, and a mask of the gates at which it is a pair's `from`.
   The other end is the key XOR the gate's shift, so pairs are not sent.
2. A post takes each visit to the rank of its class, a bounded share at a time.
3. That rank sorts visits into piles by class, as the build does. For each pile it finds the partners in a small table, numbers the visits, and calls `push_block` and `push_links`. All links are known, so no stage asks questions.
4. The new ids go back along the route, into the slots' column. Then come `end_stage`, and the layers are dropped.

A stage's length needs no undoing here, since the pairs exist before it is chosen. Start from the last length. The sizes of the post give the fullest rank's arrivals before anything is sent. If that is
over one and a half times the mean, and over 4,096 visits, halve the length. The rule reads no budget and no clock, so bits repeat.

`Classes` must move from `propagator/src/build` to `replay`, without its homes. A solver's own owner hash can then be anything, since classes do not use it.

Misuse shows in the first stage, on the rank that files it:

| mistake | how it shows |
| --- | --- |
| the ends of a pair are not each other's keys XOR the shift, or slots were renumbered | a `from` finds no partner in its pile |
| a pair is given from both ends | a visit is `from` and `to` at one gate |
| a gate pairs a term on which its test says that it does not act | the key's mask lacks that gate |
| the test, the sign or the angle differs from the solver's own kernel | no library can see it. Let `prune_some` take the build's own value, and refuse a first evaluation at that point which differs by more than rounding |

Estimated memory at 650,000 terms a rank: the ids take 5 bytes a slot, or 3 MiB, and the 13 MiB of layers and 5 MiB of adjoints go. The record lies on the disk. The solver can free its keys, table and planes
after the first `prune_some`, so the peak is the build's. Estimated time: the plan is the propagator's, so a gradient is too, if stages come out as long. Filing adds two exchanges a stage, and one table look-up for each visit and pair.

## Callbacks

`Arithmetic::Called` is for other arithmetic. It keeps `PairKernel` as it is. The record, the moving of groups, the routes and the shelves are shared. Five things differ:

| what | rotations | called |
| --- | --- | --- |
| classes | by linked sets of gates | cosets of all shifts, since there are no tests. `add` is given the shift |
| **a pair that creates one of its terms** | is dropped if only the older term matters, since a cosine does the same | **is kept.** `turn(v, 0)` need not equal `idle(v)` |
| a block has | counts or keys, for factors | a column of tags, each output's next layer, and keys if there are idle terms |
| the ends | coefficients in the record, and worths in the plan | *ports*: stage 0 takes values by slot, and a last stage with no gates delivers outputs to their slots' ranks. Neither moves its groups |
| a value | one lane for each point | up to eight lanes of 8 bytes. Routes only copy, so the type does not matter |

`replay/block.rs` gets a second runner, which calls `turn` once for each gate of a block. Passes that meet in the middle, growth and errors stay with rotations.

## `PairTape` on top

It becomes a declared `Pairing` with called arithmetic. `record` keeps its round, which finds each pair once, and ends in `add`. `compile`, `forward` and `backward` are loops of steps around the calls that do one stage.

Two of its documented habits need care. A layer from `record` can be replayed until `compile`, and `record` is given only the keys of the terms that ask. So a `PairTape` files nothing until `compile`, which has all
keys. It pays for that with its layers' memory, or with [their disk](layers-on-disk.md). Its stages are also capped at 64 layers. A tape of very light layers gets more stages, but small stages gather and need no round.

Its folders in `tests/folders` were cut in each phase. One reader turns each into a record, and pruning then runs as usual:

| phase of the commit | what it has | migration |
| --- | --- | --- |
| recording | retained layers and shifts | none |
| pruning | layers, and the draft's ends for later ones | both are lists of ends. File them in order |
| cutting | the draft, and a plan of the last stages | file the draft. Each slot's `Use` joins it to the plan |
| compiled | a plan and its exchanges, perhaps with no keys | one forward pass over the old exchanges that carries ids in place of values. An old stage's groups are whole, so it splits into stages of 64 layers on its own rank |
| within a pass | the same, and the values of the inputs | migrate, and run the pass again from those. Backward needs the forward pass again, and the saved adjoints of the outputs |
| any, with a journal | rounds of the old engine | start from the image, by `discard_journal`, as the propagator does |

Both are still there in mid-pass: the old backward pass never overwrites the outputs' adjoints, and replaces the inputs in its last step.
Check first that a resumed `steps_while` accepts another number of steps.

## What goes, and in which order

1. Give `Record`, `Plan`, `Prune` and `Replay` a prefix for their regions, and let them restore from a `Saved`. The propagator's prefix is empty, so its folders do not change.
2. Move `Classes`. Write the filing, and `Pairing` for rotations, in the three languages. Change the example and measure it. **Stop here if it misses the aim.**
3. Add called blocks and ports. Hold them against rotations with a kernel that rotates, and against layers with one that does not.
4. Put `PairTape` on top, with the reader. Delete `block`, `compile`, `cut`, `prune`, `replay` and `limits` of `tapes/src/pairs`, which are 778 lines. `draft` and `plan` shrink to what the reader needs.

Halving a stage, a share that fills, and a last stage under 64 gates each need a `Fork`. A seeded property should draw circuits, kills and budgets, and hold a `Pairing` against `reference`.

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
