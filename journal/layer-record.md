# The layer record

## The problem

At 4,096 processes a rank has about 40 endpoints in a layer, so two `Vec`s a layer outweigh the data. The bound on
routing metadata is harsher still: a layer with one crossing entry is allowed 16 bytes, with its index entry and the rank
of its partner.

## What is stored

One string of bits a layer, in one arena. Counts are Elias gamma codes, ranks take `log2 P` bits, and one record in 16
is indexed. A record of one sent entry is about 12 bytes. A layer without traffic has no record, and handles are ranges,
so it costs nothing at all.

The sender is treated as the first relay: it keeps its entries in its own order, with one digit each, and does not sort
them by partner. That was the choice with the most effect. Sorting by partner saves the digit, 3 or 4 bits, but destroys
the order of the slots, and senders are usually consecutive, which packs to 0 bits a slot in place of 15 to 23.

Routing bytes over traffic bytes, on the worst rank at P = 512, layer by layer: `uniform-90m` 0.13, `xor-90m` 0.20,
`ising-91m` 0.27. The limit is 0.5 on these jobs.

## Runs

`zipf-90m` at P = 4,096 reached 5.34 MiB on 256 machines after some unrelated changes, and its ceiling is 5.31. The typical
rank's layers took 47 bits a send, where the digits and the target explain 28. The rest was the sources, which had been
thought free. They are while a block lies within one layer's senders. At 4,096 a layer has 44 senders a rank, so every
block of a wave spans six layers, and stored whole slots and tags.

A block may now be stored as runs: where each ends, and its first value. That is chosen only if it halves the block,
because runs unpack more slowly. The typical rank's routing fell from 1.29 to 0.83 MB.

The gain doubles with each halving of P, so it flattens the curve: the fall from 2,048 to 4,096 became 1.25, the least
allowed. The parts that do not shrink had to go too. [A smaller radix](nbx-or-grid.md) took 0.33 MiB from the owner of the
hot keys, and replacing two `BTreeMap`s, whose code every rank mapped, another 0.15. Unmapping start-up code with
`madvise` would have lowered the figure further, and was not done, since it frees no memory on the machine.

## Unpacking

| option | result |
| --- | --- |
| the `bitpacking` crate | Not tried. It has unrolled code for each of 32 widths, and every page of code that a rank touches counts in its size. |
| eight interleaved lanes, left to the auto-vectoriser | It vectorised across rows with gathers: 4.9% of a run of `uniform-90m`, and 15% of a `pauli` evaluation. |
| the same layout with explicit vectors from `wide` | Chosen. All unpacking is about 2.5% of the same run, with one small loop for every width. |

The lengths of outgoing lanes are not stored. Counting digits with one vector pass for each lane takes 0.6% of the run.

## Wrong guesses

- Capacity was first going to be charged, with growth by an eighth. The bound has only 4 KiB of slack, so buffers now
  reserve address space freely and pay for the pages up to their greatest length, which is what is resident.
- The bytes of entries that never leave the process were first told apart with a fixed guess at each record's framing.
  At P = 1, where traffic is 0, that left 7,513 "routing" bytes on `xor-9m`, over the bound of 4,160. Framing is now
  shared out in proportion, and a test holds P = 1 at zero.
- `VmHWM` was trusted. The kernel updates it from per-core counters that lag, and a rank with 4.05 MiB resident reported
  2.54. Ranks now also read their exact size whenever they free memory at a new high, and report the larger figure.
