# Gradients with many angles

The circuits are five of `benchmarks/shapes.py`, at seed 1 unless a table says otherwise, with `"errors": false`. Builds had thin link-time optimisation within each crate.
Single changes were timed on one core of a shared AMD EPYC with AVX-512, under a load of 80 to 350. The same run differed by up to half, so small changes are given as shares of a profile.
"Without AVX-512" is the same program with that hidden from its detection of features.

## The problem

On circuits with an angle for each gate, a gradient was 1.1 to 2.9 times as fast as monoprop's, where Ising's is 27 times. The aim was 4.

A first run on a quiet machine gave 0.9 to 1.2, and showed a cause that no profile here had: **that machine had no AVX-512.** Three quarters of the time went to the portable tables,
which took a byte of a mask at a time. A gradient took 2 to 5 times as long as with AVX-512.

## The work

In millions, for one pass at P = 1. A *wait* is one output passing one stage, and a *block's wait* is one block passing one stage.

| | `long-wait` | `fermions` | `by-weight` | `disorder` | `pulses` |
| --- | --: | --: | --: | --: | --: |
| stages, not in millions | 162 | 93 | 72 | 108 | 2,323 |
| kept pairs | 11.8 | 17.1 | 83.0 | 23.0 | 38.6 |
| ends with a cosine due | 6.0 | 12.7 | 12.6 | 8.3 | 15.8 |
| waits | 154 | 77 | 19 | 72 | 23 |
| gates in a wait's mask | 3.7 | 10.6 | 5.3 | 2.6 | 5.0 |
| blocks' waits | 0.08 | 0.05 | 0.02 | 0.14 | 2.2 |

**The roofline.** Ising's plan needs no masks, and took 18 ns a pair here. That gives 0.21, 0.31, 1.5, 0.41 and 0.69 s. A mask and its product take about 1 ns with AVX-512 and 4 without, and its sum 1.3 and 6.

## What each change gained

CPU seconds of one gradient at P = 1, with AVX-512 and without. Each is the least of two or three.

| | `long-wait` | `fermions` | `by-weight` | `disorder` | `pulses` |
| --- | --- | --- | --- | --- | --- |
| before | 1.39, 6.1 | 1.32, 7.8 | 2.1, 4.6 | 1.55, 4.0 | 3.3 |
| masks, products and the first panels | 0.59, 1.14 | 1.19, 2.9 | 2.7, 3.6 | 1.8, 3.5 | 3.4, 3.7 |
| cosines by gate, and kept masks | 0.41, 0.79 | 0.89, 2.9 | 2.0, 2.8 | 1.34, 2.7 | 1.21, 1.9 |

The second row ran under a heavier load than the others: the rotations of `by-weight`, which had not changed, took a third longer.

### Masks

A mask is a linear map of a key, and exact. So each processor may keep the map in its own form, and no bit changes.

| form | share of `fermions` | ns for a word |
| --- | --- | --: |
| AVX-512's permutes, before | 22% | 0.7 |
| Galois-field instructions | 14% of less | 0.35 |
| a byte at a time, before | about 40% | 7 |
| AVX2's shuffles, on 32 words that are turned into planes of bytes | 20% of less | 1.3 |

### Products

Without AVX-512, a call with 96 masks or more first makes a table for each whole byte. An entry is the product of two nibbles' entries, as it was, so the bits stay. A dense mask went from 6 ns to 2.8.
An [earlier trial](staged-replay.md#what-failed) had found 2% in such tables, on a lattice whose masks are sparse.

### Panels

The distinct tests of a circuit are numbered, and each 64 are a panel. An output takes one mask for each panel that it waits through, and a running product of each test's cosines.

- **The choice is a block's own.** It counts masks and tables both ways from its parts, so nothing is stored, and old plans gain too. `by-weight` and most of `disorder` stay with stages.
- **The first version read each later stage's cosines from the cache of gates.** That gained nothing on `pulses`, whose blocks have ten outputs left for most of a wait: 47% of its time went to walking stages.
  With a cosine and a flow for each gate in flat arrays, the walk is two loads a gate.
- **Flows became slopes after each stage at first.** Every rank then passed all later stages again, and at P = 8 that was a third of `pulses`' computing. Now it happens once for each band, and a commit within a pass holds the flows.
- **Memory.** Panels take 18 bytes a gate, and 2 KiB for each word of a panel. None of that falls with P, so a rank has them only if they fit 192 KiB and an eighth of its plan. They are charged.
  A block may also keep more masks for its slopes, up to a 64th of the plan.
- **Noise.** Stored rates leave channels out of the panels. Otherwise a channel's test has a number of its own, so that the growth can leave it out. One string's product could overflow where channels on
  other strings undo it, but only at a point whose gain is over 1e308.
- **Past 8,192 parameters,** panels serve the products and the band's own slopes. Later bands are swept by stages, as before.

Six bugs were planted in turn: stale masks, noise in the growth, a band that ends early, stale cosines, stale sums, and flows that a resume drops. The tests' jobs show each. The first slipped past a job of 72 qubits, so that now has 96.

### The rest

| change | job | share before | after |
| --- | --- | --: | --: |
| both ends' due cosines in one register, and three loops out of line | `by-weight`: `block::run` with those loops | 48% | 44% |
| keeping later stages' maps from one stage to the next | `disorder` at P = 16: making, moving and clearing tables | 22% | 10% |

The second change also ended 16,000 page faults in each gradient, which came from freeing those tables.

## Where it stands

Seed 6173, which nothing was tuned on, with 16 processes and 16 threads on a quiet EPYC of family 25, **without AVX-512**. Each program built once and then ran four gradients, one program after the other.
A cell has the median and the worst of the last three, in ms. "Before" is `dc42d6d9`. Values and slopes agree with monoprop's within 5e-14.

| | million terms | monoprop | before | now | times as fast as monoprop | with errors | worst rank, MiB: before, now |
| --- | --: | --- | --- | --- | --: | --: | --- |
| `long-wait` | 7.5 | 1,007 (1,076) | 798 (809) | 158 (159) | 6.4 | 159 | 18.2, 18.2 |
| `fermions` | 9.2 | 1,245 (1,308) | 875 (881) | 262 (276) | 4.8 | 288 | 21.4, 21.4 |
| `by-weight` | 1.5 | 661 (678) | 481 (482) | 315 (317) | **2.1** | 331 | 59.5, 59.6 |
| `disorder` | 3.1 | 313 (314) | 386 (389) | 242 (242) | **1.3** | 250 | 20.3, 20.5 |
| `pulses` | 0.035 | 718 (733) | 4,630 (4,812) | 491 (491) | **1.5** | 491 | 36.4, 36.2 |

**Three of five miss the aim of 4.** Their profiles are flat. A pair of `by-weight` is met by five scattered passes each way, of which Ising's plan needs only the rotations, and that floor alone is near the aim.
In `disorder` a rank's blocks wait through 45 stages with few outputs each, so tables are cold. `pulses` has thousands of rounds, each with little work for a rank.

Errors and growth add up to 10%, and the first point after a build takes a second pass. The growth's own loops are under 2% of a profile, and nothing was changed there. Three of the jobs with errors took 8,000 page faults a point, which was not traced.

## What failed

**Sums by gate without AVX-512** are now the largest part there, at 13 to 29%. These are ns a mask in a small program:

| gates in a mask | 3 | 5 | 11 |
| --- | --: | --: | --: |
| as it is: the gates of four masks, one by one | 2.7 | 4.0 | 5.7 |
| the same with vectors for the subsets | 2.9 | 3.8 | 5.0 |
| all gates, eight at a time in registers | 4.4 | 4.4 | 4.4 |
| a histogram for each byte | 4.1 | 3.9 | 3.6 |
| two masks at a time, by a permute | 3.4 | 3.5 | 3.4 |

The last two add in another order, which AVX-512 would have to follow at twice its cost. The third went into the product for dense masks, and was slower there, since the compiler spent four instructions on each address. It was taken out.

## Not built

- **Tangents in place of cosines.** If a stage's gates commute, a pair can gain the tangent times its partner, and the group takes all cosines at the end. No cosine is then due before an end, which is a third of `by-weight` and `disorder`.
  But slopes become differences, which lose all digits near a cosine of 0. Such points would need today's way, and points that share a pass must each keep their own bits.
- **Sums in fixed point,** which could be added in any order. A flow through a cosine near 0 is tiny, and its tangent then enlarges it.
- **Whole keys for all visits,** in place of roots and paths. Wide keys would cost too much.

## Wrong guesses

- **That the profile here was the users' profile.** Both studies and all earlier tuning had AVX-512.
- **That a build without link-time optimisation would do for timing.** With `lto = "off"` and 16 units, iterators stay out of line, and a gradient takes 2.5 times as long. `lto = false` is close to the release.
