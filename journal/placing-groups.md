# Placing groups where their outputs go

Runs are on one shared virtual machine with 32 threads of an AMD EPYC, with `"errors": false`, no commits, and shapes at seed 4411. Its load was
40 to 550, so at P = 512 only bytes, peaks and CPU time mean anything. "Before" is `4ad27e01`. Each figure is from one run.

## The problem

A gradient of `ising-91m` took 0.8 s on one host and 3 s on 32 machines. The build puts a class on the rank that a hash picks, so 97% of a replay's
values left their machine. But the pruning runs backward, and when it comes to a group it knows the rank of every user. A count on the record
said that following them would leave 17% of the Ising circuit's values crossing, and 46% to 63% of other shapes'.

## The design

1. A group wishes for the zone of 16 ranks that gets most of its outputs, and for the rank that gets most of those.
2. One reduction adds up the wishes by rank and strength. Over 64 ranks now mostly [do without it](fewer-waits.md#no-table-of-demand).
3. A rank takes 1.03 times the mean, the strongest first. The rest go to the nearest room in a binary tree over the ranks.
4. One post moves the groups, packed to 9.4 bytes a visit with their pairs and keys.

The counted rule took one reduction for zones and another for ranks. The tree needs one, and keeps what overflows near at hand on machines of any size.
A stage moves in passes of up to 1 MiB a rank, so no rank holds a whole stage's groups. Gathered stages travel in the same form.

Outputs that stay in the rank have their slots in the block, and enter no round. That replaced the special case for stages on one rank, and
the sorting of a stage's outputs by their users.

## What it gains

At P = 512 with `--machines 32`, in a network namespace whose loopback counted the bytes. Each cell is before and after.

| job | MB an evaluation | MB in the build | worst rank, MiB | worst rank's inputs over the mean, after |
| --- | --- | --- | --- | --: |
| `ising-91m` | 3,358, 738 | 16,942, 19,362 | 11.1, 11.0 | 1.08 |
| `ising-10m` | 587, 166 | 2,301, 2,713 | | 1.14 |
| lattice | 632, 359 | 6,653, 7,232 | 4.0, 4.0 | 1.11 |
| hub | 284, 197 | 3,481, 3,760 | 3.5, 3.4 | 1.20 |
| scrambling | 450, 186 | 4,492, 4,701 | 4.4, 4.4 | 1.26 |

The aims were 700 MB and 1.5 times fewer, so the Ising circuit and the hub **miss** by 5% and 4%. The Ising circuit's values are 600 MB of the 738. The rest is the
heads of lanes, frames and packets. Between evaluations its worst rank holds 9.1 MiB, where it held 10.6.

The share of values that leave a machine of so many ranks, at P = 512:

| job and rule | 1 | 8 | 16 | 64 | 128 |
| --- | --: | --: | --: | --: | --: |
| any, by hash | 100% | 98% | 97% | 88% | 75% |
| `ising-91m` | 25% | 20% | 18% | 15% | 12% |
| Hubbard | 57% | 52% | 48% | 42% | 36% |
| scrambling | 67% | 65% | 63% | 57% | 50% |
| hub | 74% | 68% | 65% | 58% | 50% |
| lattice | 61% | 54% | 49% | 42% | 35% |
| lattice, by ranks alone | 61% | 57% | 55% | 48% | 42% |
| lattice, zones of 64 | 62% | 56% | 53% | 38% | 31% |
| `ising-10m` | 27% | 21% | 19% | 16% | 14% |
| `ising-10m`, one grade of strength, as at P = 4,096 | 32% | 23% | 21% | 16% | 14% |
| `ising-10m`, 1.1 times the mean | 26% | 20% | 18% | 15% | 13% |

Zones of 64 gain a tenth on large nodes and lose as much on small ones. Zones within zones were not built. With 1.1 times the mean, the worst
rank's inputs rose from 1.14 to 1.23 times the mean.

On 8 cores of one host, placement and the staying outputs took an evaluation of `ising-10m` from 187 to 111 ms, the lattice's from 343 to 320,
Hubbard's from 180 to 161, and the hub's from 133 to 131.

## What it costs

Wishing, packing and unpacking take 50 ns a kept visit, a tenth of a build's computing. Requests now take 8 bytes in place of 12, which on paper takes back
a third of the added traffic.

On 32 real one-core machines the first version took the pruning of `ising-91m` from 6 s to between 15 and 22, and an evaluation from 3.9-5.6 s to 2.5-2.9.
The trace showed three exchanges for every post. A post lets a lane leave at once only if it has little over twice an even share, and some large group or some
neighbour's slots always had more. These posts cannot flood a rank, so they now leave whole. That fix has not been timed on real machines. A stage
still takes a reduction and a post more than it did, so **the pruning is slower than before**, and a job needs a few evaluations to gain.

## What failed

- **Moving every group.** A deep circuit on six qubits has one class a stage. It was selected on one rank and compiled on another, and the median rank
  rose from 1.7 to 3.1 MB. Groups of over a 32nd of their rank's pass now stay.
- **Not moving small stages,** to spare their posts. Leaving those under an eighth of the mean spared 12 of 199 rounds in `ising-10m` at P = 128, and added 11% to
  each evaluation's traffic.

## Wrong guesses

- **That a byte count would settle the cost.** On one host the move looked like a tenth of the build. Between machines its exchanges cost more than its bytes.
- **That the extra memory of that deep circuit was in the posts, and then in the replay.** It was the scratch of selecting and of compiling, held
  at once for groups of few visits and many pairs.

## Not built

Requests could leave with the groups, under provisional numbers that their new rank resolves. A stage would then take one post again, for 4 bytes
an input during the pruning.

## A second model's check

A model that wrote none of the engine ran seeded circuits for half an hour, and found no fault. They had shuffled qubits, long-range couplings, keys of up to 1,100 qubits,
and often a parameter for each gate. P was mostly odd, from 2 to 67. Of 1,212 circuits, so many passed each comparison:

| comparison | circuits |
| --- | --: |
| the counts of `reference`, and its values and slopes within 1e-10 | 576 |
| the same against the last release | 546 |
| the same against the C++ propagator; the Python one | 205; 140 |
| the same bits on 2 to 5 machines | 739 |
| the same bits at the least budget that `plan` names | 266 |
| the same bits while ranks were killed, with 2,279 restarts in all | 711 |
| the same bits without AVX-512; without any AVX | over 200; over 190 |

Four shuffled jobs like `ising-10m` also kept their bits on three hosts with unequal memory, whose ranks were shared out unevenly.

The product has no switch for vector code, so a scratch copy was built with fewer `multiversion` targets, and with `is_x86_feature_detected!` masked. The first try masked only the
second, and `Avx::expect` panicked. That looked like a bug on old processors, but no processor gives those two different answers.
