# The staged replay: finding cosines

Times are from one virtual machine with 8 cores of an AMD EPYC with AVX-512, without commits. A time is the least of 3 to
60 evaluations through `--points` unless it says otherwise. The same run differs by 10% to 20% from one minute to the next.

## The problem

The first staged replay took 3.2 s for a gradient of `ising-10m` on one rank, where release 0.1.0 took 1.8. Eight points
in one pass took eight times as long as one. A profile of 26.4 units showed why:

| work | units |
| --- | --: |
| rotations, inputs, and crossing between stages | 5.1 |
| table lookups from masks | 6.4 |
| sums of flows by gate | 2.6 |
| decoding visits, unpacking keys, and telling outputs their roots and paths | 7.4 |
| gathering roots' masks, and cutting them between pairs | 3.3 |

So four fifths went into finding which cosines scale a term between its pairs.

## The roofline

`ising-10m` keeps 30.4 million visits, 30.6 million pairs and 25.3 million moves. A pair is rotated twice forward and once
backward, at about 25 instructions each, and a visit takes about 40 more. That is 3.5 billion instructions, or 0.35 s at
10 billion a second. Crossing took 0.16 s. So **0.5 s** is the floor if cosines are free.

With eight points the arithmetic costs the same instructions, and memory sets the floor. A move's 64 bytes are written
or read about twelve times between the outputs, the round's buffers and the inputs. That is 20 GB, or 1.3 s at 15 GB/s.

`lattice-large` keeps 40 million visits and 45 million pairs, so its floor is 0.75 s. It has an angle of its own for
every gate, and one pass meets these masks, in millions:

| masks | all | not 0 | bits | different within a block |
| --- | --: | --: | --: | --: |
| before an end of a pair | 90 | 28 | 71 | 4.6 |
| after a visit's last pair | 34 | 16 | 43 | 3.8 |
| in a stage that an output waits through | 38 | 37 | 173 | 19 |

A vector lookup takes 1 ns a mask and a sum by gate 3 ns. With the keys and paths that is another 0.6 s, before the scalar
work on trees.

## Decisions

### Counts, where a circuit has few angles

With at most 8 distinct angles, a factor is a product of powers. The compiler runs the masks once with a join that adds,
and gives each end and each output an index into the stage's table of counts, waiting included. The replay needs no key,
tree, mask or gate. Pairs of one angle form a single run, with their ends swapped where the angle is negative.

Slopes could have come from a histogram of flows by entry. They come from one weighted sum for each angle instead, because
neighbours mostly share an entry, and each addition would wait for the store before it. The histogram was not built.

### Parts

A block's visits are sorted by the stage that next uses them, and those with inputs come first. Values then come and go in
long copies, and a visit needs no field for either. The outputs that wait through any stage are the first of the block, so
the block applies their cosines itself. That ended the pass that described outputs, and the backward pass finds each mask
once, not twice. A tree's edge is now the number of an end, in 12 bits.

The price is that a later stage's tables are needed for each block, not once for each stage. They are kept for as many
of the nearest stages as an eighth of the plan's size pays for, and made again for the others.

### Columns

Each list of a block is packed at the width of its largest number, with every eighth number in one lane. Plain vector
shifts unpack it. Fields of whole bytes would have cost about 3 bytes a term more, on paper.

## What each change gained by itself

| change | job | before | after |
| --- | --- | --: | --: |
| all of this table's changes but counts, with keys | `ising-10m`, P = 8 | 492 ms | 341 ms |
| counts in place of keys | the same | 341 ms | 153 ms |
| leave out masks of 0, and pad no lookup to 64 masks | `lattice-large`, P = 8 | 426 ms | 397 ms |
| make tables with vectors, and fit all stages in the cache | `chemistry-small`, P = 1, on a busy host | 6.2 ms | 3.9 ms |
| all but counts | `lattice-large`, P = 8 | 568 ms | 384 ms |

| visits in a block | 512 | 1,024 | 2,048 | 4,096 |
| --- | --: | --: | --: | --: |
| `ising-10m`, P = 8, ms | 177 | 166 | 153 | 146 |
| `lattice-large`, P = 8, ms | 451 | 418 | 384 | 350 |

Blocks have 2,048. The medians of the last two differ by under 3%, and a block's scratch counts at P = 4,096.

The new compiler, counting included, took the build of `ising-10m` from 18.5 to 18.8 s on one rank, and from 3.6 and 3.9 to
4.4 and 4.1 s on eight, in single runs. A rank in a replay holds 48 bytes a term on
`ising-10m`, where it held 56, and 57 on `lattice-large`, where it held 70. The builds peak at 57 and 69.

## Where it stands

In ms, the release and then stages:

| job | P = 1 | P = 4 | P = 8 |
| --- | --- | --- | --- |
| `ising-10m` | 1,533, 555 | 687, 169 | 340, 165 |
| `ising-91m` | | | 3,958, 1,387 |
| `lattice-large` | 2,686, 1,677 | 838, 723 | 513, 399 |
| `lattice-small` | 13.7, 10.7 | 9.0, 7.1 | 7.2, 5.2 |
| `chemistry-large` | 11.9, 5.5 | 16.0, 5.8 | 16.5, 4.5 |
| `chemistry-small` | 3.2, 2.5 | 4.6, 3.1 | 4.6, 2.1 |

`ising-10m` is at its floor on one rank. The lattices are 1.2 to 1.6 times as fast as the release, and **miss** the aim
of 2.

At P = 8, a pass of eight points takes 3.6 times as long as one point on `ising-10m`, and 4.2 times on `lattice-large`,
which **misses** 4. Copies and waits in the rounds are about two thirds of the first and half of the second. The first
such pass of a job took 8.3 and 7.4 times as long, since a virtual machine is slow to touch fresh pages.

With AVX-512 compiled out of both, and the same bits:

| job | P | release, ms | stages, ms |
| --- | --: | --: | --: |
| `ising-10m` | 8 | 468 | 149 |
| `lattice-large` | 8 | 642 | 695 |
| `lattice-small` | 4 | 11.3 | 14.4 |
| `chemistry-large` | 4 | 16.6 | 12.5 |
| `chemistry-small` | 4 | 5.2 | 4.9 |

So lattices are 8% to 27% **slower** there. Lookups take 40% of their time, and sums by gate 17%.

## What failed

- **Other ways to sum by gate.** Mask registers loaded from memory, a vector test of the broadcast mask, a table of lane
  masks, and a multiply-add by a table of ones took 3.05, 3.32, 3.33 and 3.00 ns a mask. Only fewer masks help.
- **Tables for whole bytes without AVX-512.** Eight plain loads for each mask gained 1% to 2% over sweeping the bytes that
  are not 0, so they were removed.
- **Letting the compiler vectorise the making of tables.** It took 24% of a small replay, and a third of that by hand.

## Counted, and not built

- **A table of masks for each block of any circuit.** The last column of the roofline shows that masks repeat fifteen times
  within a stage. Lattices would be about 1.45 times as fast, for 9 more bytes a term. That would take back most of the
  memory that was gained.
- **Slopes by one weighted lookup for each parameter.** Once masks of 0 are left out it would save about 5% where a stage
  has one parameter, and lose where it has two.
- **Counts for a parameter in each layer.** Forty angles do not fit one word, so such a circuit has keys. Entries that each
  extend an earlier entry by one stage's counts would serve it, but they do not merge, and a rank at P = 4,096 would have
  nearly one for each output.

## Wrong guesses

- **That waiting inside the block would make lattices 1.55 times as fast.** At P = 8 it gave about 1.4, and the first run
  on one rank only 1.1. Vector work took about twice the time that its instruction count suggested.
- **That tables for far stages were cheap.** A lattice's blocks wait through 12 stages on average, and in two fifths of
  those about five outputs are left. Each was padded to 64 masks, and added slopes for 64 gates.
