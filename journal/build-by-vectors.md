# The build, from its roofline

## The problem

No function had a sixth of a build. These are the lattice's phases for the value alone at P = 4, in ns for each thing handled, from profiles on the machine of
[the pool's page](one-pool-of-sheets.md). The floors are on paper, from the instructions needed and 8 GB/s of memory a core.

| work | count, millions | before | floor | after |
| --- | --: | --: | --: | --: |
| sweeping a row, and looking for askers | 275 | 26 | 8 | 21 |
| moving a row into a block | 79 | 52 | 22 | 34 |
| a pair | 57 | 60 | 25 | 37 |

## Maps of keys

One GFNI instruction multiplies a byte of eight keys by eight matrices, and so adds that byte to all eight bytes of an image. Bytes that no key of a batch has are skipped, so
wide sparse keys gain too. With one instruction to unpack a key, four maps take 3 ns a row, where AVX2's planes took 6. The blocks use the same code
for masks and fingerprints. Cosines and free coordinates go through the replay's tables of nibbles.

Full byte planes would need a third of the multiplications, but a second transposition. On paper they tie, so I built the simpler.

## Blocks

A term that could ask waited in a linked list for its next gate. I first judged that scanning all such terms at each gate would lose, at 60 gates a stage. Counters said otherwise:

| for each pair | lattice | Hubbard | scrambling | Ising | deep | wide |
| --- | --: | --: | --: | --: | --: | --: |
| steps along lists | 2.5 | 2.1 | 2.9 | 2.2 | 2.0 | 2.3 |
| paired terms that a scan would pass | 11 | 16 | 9 | 19 | 3.5 | 24 |

That is one to three vectors a pair, against 19 ns for the lattice's lists. A scan also applies cosines at once and adds up the losses, so the code that kept each term's value as of its last
pair went. The index became chains, to which a sleeper is added with no search. This took the lattice's blocks from 53 to 37 ns a pair, and the deep circuit's from 50 to 25.

## Stages that are given up

They took a sixth of the hub's time, and a quarter of the deep circuit's stages were given up. Two rules took most of them away.

- A class somewhat over the limit does no harm on a rank with a hundred times as many terms. It now only shortens the next stage. The hub's three costly failures went.
- Gates whose shifts span 12 dimensions cannot make a class of over 4,096 terms. That is exact, where a count of gates was a guess. The deep circuit went from 678 rounds to 405, with 5 stages given up.

## What failed

| tried | result |
| --- | --- |
| the first copy loop, in one piece with slices | 80 instructions and 5 ns a row, with its state on the stack. A loop with no call in it and one comparison for each access takes 3 |
| a masked store for a row in a frame | 8 ns a row, against 6 for three moves that overlap |
| fetching the next pile during a block's gates | within the noise: the wait moved into the gates |
| a search of the index that stores nothing, and then a loop that links | 13 ns a pair for 11 on the Ising circuit |
| halving a sparse filter, so that it fits the cache | no gain |
| classes of 20,000 and 80,000 terms | scrambling took 3.0 and 2.8 s for 3.7 at P = 4. The hub and Hubbard gained nothing beyond the noise |
| such classes only when nearly all rows move | at P = 16, no faster, and 34 MiB for 25, since ranks grew uneven |
| blocks of 2,048 and 4,096 terms for 1,024 | within the noise. The first stays |

The third and fourth are in [`experiments/fetched-piles`](../experiments/fetched-piles). The peer passes runs of Clifford gates at once and skips buckets by the union of their keys. Neither was built:
the deep circuit has no Clifford gate, and all 65,535 of its strings are present.

## Against the release

Sixteen ranks on cores of their own, with `--no-commit` and `"errors": false`, at seed 7741. The other sixteen cores had a load of about 200. Each cell has three runs in seconds, made in turn with `30f970d`,
and the ratio is of the medians. A build includes its pruning, which now also places the groups. The aim was 1.5 times, and 2.5 on the deep circuit.

| job | value alone: release | now | ratio | build: release | now | ratio |
| --- | --- | --- | --: | --- | --- | --: |
| `ising-91m` | 4.89, 3.62, 3.95 | 3.64, 3.00, 3.00 | 1.3 | 11.7, 11.8, 12.3 | 10.9, 10.7, 11.3 | 1.1 |
| lattice | 1.56, 1.25, 1.25 | 1.21, 0.96, 0.99 | 1.3 | 1.77, 1.58, 1.69 | 1.88, 1.69, 1.71 | 1.0 |
| hub | 0.93, 0.78, 0.84 | 0.71, 0.57, 0.61 | 1.4 | 1.07, 0.96, 1.04 | 0.95, 0.90, 1.05 | 1.1 |
| scrambling | 1.41, 1.21, 1.26 | 1.03, 0.77, 0.83 | 1.5 | 1.47, 1.39, 1.42 | 1.10, 1.12, 1.22 | 1.3 |
| Hubbard | 2.63, 1.84, 2.23 | 2.16, 1.33, 1.48 | 1.5 | 2.62, 2.55, 2.88 | 2.50, 2.74, 2.75 | 1.0 |
| deep | 1.10, 0.82, 0.93 | 0.59, 0.38, 0.42 | 2.2 | | | |
| wide | 2.37, 1.85, 2.07 | 2.15, 1.67, 1.73 | 1.2 | | | |

So most aims are missed. In a profile of the lattice's build and one evaluation, rows and blocks take 0.9 s of a rank's time, pruning and replay 0.39, waiting 0.32 and the kernel 0.27, mostly
for pages that are mapped and freed. Within the sweep, the largest parts wait for memory: the first reading of a sheet, the filter, and the writes to piles.

With AVX-512 switched off, the values and norms of ten jobs kept their bits. In single runs the value alone was then 1.5 times as fast as the release on the hub and scrambling circuits, and 2.2 times on the deep one. It was
within a tenth either way on the lattice, Hubbard, Ising and chemistry circuits, and 1.3 times as slow on wide keys, before their lengths lost a loop. Such a processor looks up cosines and free coordinates a row at
a time, and without bins it mispredicts each wide key's length. Planes for the coordinates, as the release had, are the next thing to try there.
