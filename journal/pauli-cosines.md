# Cosines by windows of gates

## The problem

A gate scales every term that anticommutes with it by its cosine, and pairs only a few of them: about one in forty on
the kicked Ising jobs. Done layer by layer, those sweeps are most of the time. The gradient must also be right where a
cosine is 0, which rules out dividing by one, and saving every scaled value takes 1,700 bytes a term.

## Options

| design | verdict |
| --- | --- |
| A bit-sliced index, and one masked sweep a layer | Not built. It reads every value thousands of times, and the index doubles the memory of the keys. |
| The same, put off to the end of each run of commuting gates | Not built. It rotates pairs by `tan θ`, which cancels badly near Clifford angles, and random circuits have no runs. |
| No sweeps: store with each end of a pair which product of cosines it is due | Not built. It is the least work when a few angles repeat, but with an angle for each gate there are as many products as ends, so it needs a second engine beside it. |
| A mask for each term, over a window of 62 gates | Chosen. |

In the chosen design a term's value is always short of the cosines in its mask. A pair first applies the ones before
its gate and clears their bits. At the end of a window, one sweep applies the rest and sets the next masks from the
keys. Gates need not commute, nothing is divided, and there is no index. Both the masks and the products come from
tables indexed by four bits, so a dense string costs no more than a sparse one.

Three more things keep the sweeps short:

- **Only listed terms ask.** Between pairs a coefficient can only shrink, so each sweep lists the terms above the
  threshold, and layers look at no other.
- **The build skips zeros.** A Clifford gate leaves 6e-17 of a coefficient. Below four units in the last place of the
  threshold it becomes 0, and a bit says that sweeps and commits can pass the term by.
- **Replays sweep only the terms between their creation and their last useful pair.** Pruning numbers terms as it finds
  them going backward, so those that still matter are a prefix. On `ising-10m` that leaves 79 million visits a pass,
  against 63 million ends of pairs: 1.2 to 1, not 40 to 1.

The gradient keeps `value * adjoint` for each term, which is constant between pairs, and adds it to the gates in the
mask whenever those are applied. Gates of a window with the same parameter share one sum.

## Measurements on the way

One process on a busy virtual machine, with 5.5 million terms of the `ising-91m` circuit at a coarser threshold.
Single runs, which differ by a fifth among themselves.

| version | build | value and gradient |
| --- | --: | --: |
| scalar, tables indexed by bytes | 11.1 s | 1.3 to 1.5 s |
| blocks of 64, AVX-512 lookups by nibbles, skipping zeros by a bit, aligned keys | 5.9 s | 1.8 to 2.0 s |
| replays sweep whole blocks in place, and sum flows by class of gate | 5.8 s | 1.4 to 1.5 s |

Fetching ahead in the sweeps, and storing keys by half words so that a window reads only the X or Z bits that it
needs, then halved the sweeps' share of a profile of an 11 x 11 lattice.

## Where it stood when first complete

16 processes with commits on, against monoprop 0.9.2 with 16 threads and `--pare`, on the same shared 32-core virtual
machine. Single runs; the last evaluation of each. Counts, values and gradients agreed.

| job | terms | build | monoprop | evaluation | monoprop |
| --- | --: | --: | --: | --: | --: |
| `ising-10m` | 10.1 million | 1.6 s | 17 s (8.7 s in another run) | 0.25 s | 1.9 s |
| `ising-91m` | 91.3 million | 16.6 s | not run | 2.8 s | not run |
| 4,000 long strings on 40 qubits, 500 parameters | 8.7 million | 1.0 s | 9.6 s | 0.042 s | 0.19 s |
| 11 x 11 lattice, no Clifford gates | 5.2 million | 1.1 s | 2.3 s | 0.13 s | 0.25 s |
| 7 x 7 lattice, weight limit only | 2.9 million | 0.31 s | 0.74 s | 0.020 s | 0.056 s |

The lattices gain least. Their profile has no peak: the sweeps, the random accesses of the pairs, and the unpacking
and copying of layers each take a similar share.

## What failed, and wrong guesses

- **Vector code alone made the replay slower.** The scalar loop had overlapped its cache misses with arithmetic. The
  blocked one waited for them first, until it fetched ahead. The hardware does not follow a walk that skips blocks.
- **Sorting the slots for locality gained nothing.** By creation within each window of last use, in two variants, the
  evaluation of `ising-10m` took 4.3 to 4.9 s, against 3.7 to 4.2 s in the order of discovery. With 16
  processes [it does gain](pauli-other-shapes.md).
- **The guess was that 16 processes would be short of memory bandwidth.** Sixteen copies at once each ran as fast as
  one. The limit is latency: a random update took 13 ns even with many in flight.
- **Fresh pages are a tenth of the build**, and make the first evaluation slower than the rest. Later ones reuse its
  memory.
- **`sin` from the C library** may differ in its last bit between processors with and without fused multiply-add. The
  workload takes it from the `libm` crate.

## Left open

A build that is cut in the middle writes its keys whole: 32 bytes a term on 127 qubits, most of them zeros. They could
be packed, or rebuilt from the layers on recovery. The second needs rounds during a restore, which a journal does not
allow.
