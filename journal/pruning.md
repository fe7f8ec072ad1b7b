# Pruning: from the record to the plan

Times are from 8 virtual cores of an AMD EPYC, at 8 ranks and without commits, while other work ran on the machine. The same run
differs by 10% to 20% from one minute to the next, so small gains are read from profiles, in core-seconds. Jobs are those of
`benchmarks/shapes.py` at seed 907. *Pruning* runs from the end of the last stage until the plan is ready.

## The problem

Once terms travelled, pruning was 15% to 55% of a build, and it made two open rounds a stage. It copied each whole stage into
pieces and then into blocks, read every waiting request at every stage, and found groups three times with a search that branches.

What it works on, in millions:

| | `ising-10m` | `lattice` | `deep` | `wide` | `hub` | `scrambling` |
| --- | --: | --: | --: | --: | --: | --: |
| visits, and those kept | 53, 31 | 52, 40 | 34, 34 | 86, 47 | 30, 16 | 40, 11 |
| pairs in blocks that anyone needs, and those kept | 50, 31 | 56, 45 | 95, 95 | 103, 59 | 26, 16 | 27, 8 |
| of the former, those that name two new visits, and none | 9.3, 7.0 | 12, 16 | 14, 75 | 26, 51 | 5.3, 3.6 | 7.3, 1.2 |
| recorded groups that keep something | 3.98 | 4.60 | 0.533 | 6.54 | 1.68 | 2.54 |
| groups of the kept pairs | | 4.61 | 0.534 | 6.55 | 1.68 | 2.56 |

## What each part gains

Seconds of pruning, the least of two runs in turn for the first row and the last, and of one to three at other times for the rest:

| | `ising-10m` | `lattice` | `deep` | `wide` | `hub` | `scrambling` |
| --- | --: | --: | --: | --: | --: | --: |
| before | 1.37 | 1.61 | 3.77 | 2.63 | 0.72 | 0.63 |
| a block at a time, buckets of requests, forests with few branches | 0.84 | 0.87 | 1.29 | 1.51 | 0.32 | 0.32 |
| one post a stage, and a stage's users at once | 0.78 | 0.76 | 1.06 | 1.46 | | |
| trees by sweeps | 0.71 | 0.72 | 1.10 | 1.24 | 0.39 | 0.33 |

The three changes of the second row were made together, and were not timed apart. From profiles, each of the later ones by itself:

| change | job | core-seconds before | after |
| --- | --- | --: | --: |
| count segments in the stage's array of users, not in the buckets' lists | `lattice` | 0.46 | 0.17 |
| entries of 10 bytes for 12, a quarter as many buckets, and prefetched chunks | `lattice` | 0.73 | 0.56 |
| trees by sweeps, not by a second search and peeling leaves | `lattice`; `wide` | 1.11; 1.46 | 0.34; 0.33 |
| a loop of its own for the hits in the dictionary of counts | `ising-10m` | 0.33 | about 0.1 |

### One post a stage

A stage's outputs must tell their inputs where values will come from, and its inputs must ask earlier visits. Neither waits for the
other, so they share a post, and each rank writes the replay's route down from its lanes. `ising-91m` takes 61 rounds in pruning, where
its 59 stages took two each. On one machine that gains little. The route has one hop at any P, where 17 to 64 ranks took two: an
evaluation of `ising-10m` went from 0.41 to 0.29 s at 24 ranks, and from 0.69 to 0.59 at 57, all on the 8 cores.

The route needs no windows against skew, since each slot receives one value, so a rank never gets more than it has inputs.

Retaining the requests' own route would need no slots to be sent at all. It fails because a visit that keeps no pair hands its request on
to another rank, and because the backward pass needs the inputs where their stage is.

A stage that is gathered still takes three collectives, and an empty one takes one. `chemistry` has 129 for 64 stages, as before.

### Trees by sweeps

The table above was the surprise: pruning splits under 1% of the groups. So a block's roots are known before its trees are, and a sweep
without branches can hang every pair with one known end on a tree. Only the pairs that no sweep reaches go through a search.

### The largest block, at high P

With 22,000 terms a rank, as at P = 4,096, the rank with the largest class held 1.2 MiB of scratch at once: about 100 bytes a visit and 70 a
pair. It now frees each array as soon as it is used up. On `ising-10m` at 448 ranks, the kernel's peak during pruning fell from 3.7 MiB to 2.8. The job's
peak did not fall, since the first half reaches 3.3.

| `ising-91m`, MiB on the worst rank and the median one | P = 512 | 4,096 |
| --- | --: | --: |
| the whole job | 12.5, 11.9 | 3.6, 3.0 |
| where that is reached | before pruning | before pruning |

### Deep circuits whose terms wait long

Each stage needs the gates of every later stage that its outputs wait through. With 1,577 stages that is 1.2 million windows, and all but a cache
of 256 KiB were decoded from the circuit each time, for about 10 µs. The cache now has 16 bytes for each such wait, up to all of the windows, which changes
nothing under about 200 stages. For 30,000 commuting gates on one rank:

| | before | after |
| --- | --: | --: |
| an evaluation with 100 parameters | 29.2 s | 2.5 s |
| pruning with one parameter | 6.4 s | 0.9 s |

Both were timed on a busy machine; on a quieter one that evaluation takes 1.1 s. At 10,000 and 100,000 gates it takes 0.08 and 31 s, though the terms
grow 37 times too. So the time still grows with the square of the stages, at 1 to 2 µs for each two.
Two designs would make it linear, and neither was built:

- Pool the few waiting outputs of many stages, and take each pool through the later stages once. A cut would have to save the pool's flows,
  and a plan with counts needs the result before it can pack a block.
- Give every term a visit without pairs every few hundred stages. That costs about 25 bytes a term each time, more than the cache.

### Evaluations

A replay's profile on `ising-10m` and `one-coset` has the same shape as that of `752b25e`. On `one-coset` its ranks wait for 19% of the time, where
they waited for 12%, and they did so before pruning was changed. Two changes took 7% off the work on `ising-10m`, measured against the unchanged dealing of
values into lanes: unpacking a block fetches the next one (5%), and outputs are copied in runs (2%). Fetching the next block's inputs gained nothing that could be measured.

Stages are not merged after pruning, so `ising-91m` still takes about 58 rounds each way.

## What remains

The goal was 3 to 4 times. `deep` has 3.4, and the others 1.8 to 2.2. No one loop takes over a tenth of the time. On `lattice`, in ns for each recorded pair:

| step | ns | passes over pairs or visits, roughly |
| --- | --: | --: |
| record: pack the pairs, find the roots, pack their keys (in the first half) | 15 | 8 |
| select: links 5, unpack 4, paths 10, keep 4, list and copy 11 | 34 | 16 |
| compile: sort 7, trees 6, requests and exits 6, pack 4 | 24 | 14 |
| the post, and its copies | 16 | 6 |
| waiting requests, and counting segments | 13 | 4 |
| the kernel: mostly page faults for the plan, and freeing the record | 15 | |
| waiting for other ranks | 10 | |

The cheapest pass with one scattered access takes 0.6 to 0.8 ns here, scalar or with AVX-512's gathers and scatters alike. So 48 passes have a limit of
about 35 ns, and they take 100. They are bound by their instructions, and the bytes that they move would take a few ns.

Tried, with no gain that could be measured: compiling select and compile for AVX-512, and four counters for each gate in sorting pairs. A wrong guess was
that loads waited for earlier stores here, as they do where speculative store bypass is off; a loop that compacts a list took 0.66 ns an item.

Not tried, each worth 3% to 8% on paper: links as a bitmap and ids of one width, whose decoding is now one chain of dependent loads; a bit for each root in the
record, so that select could sweep too, for 2% more memory; and unpacking pairs by vector shuffles.
