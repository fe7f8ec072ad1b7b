# Sweeps in circuits with many angles

## The problem

Builds of circuits with many angles were only 0.8 to 1.7 times as fast as monoprop's, and the aim was 2. Sweeps took 36% to 56% of them, at 22 to 30 ns a row against a floor of 5 to 8.
Ten to fifteen rows were swept for each that could ask. [Deep, narrow circuits](deep-and-narrow.md) have a page of their own.

The host had Zen 5 cores and a load of 100 to 1,400, and equal runs differed by up to a third. So times are on one core, made in turn, and small gains are taken from profiles, as
shares of code that did not change. Counts are exact. Jobs are those of `benchmarks/shapes.py`, mostly with a coarser cut-off, and with `"errors": false`.

## What each change gained

| change | gain |
| --- | --- |
| [classes that know their linked sets](#classes-were-lumped) | 1.35 times where terms wait long, 1.25 on pulses, 1.1 under a weight limit, and nothing on lattices |
| the search for askers tests up to 8 sets of gates by vectors, where it tried each gate of each row | with the next row, the search fell from 2.7% to 1.0% of `long-wait`. On `disorder`, this alone took it from 3.1% to 1.4% |
| the sine by which rows are quiet falls after 8 weak stages | not timed apart |
| the scan for AVX2 multiplies by 1, where the compiler had made a masked store | the blocks of the Ising circuit took a quarter less. On Zen 3 that scan had 4% of `long-wait` |
| a notice's bucket is fetched while the next are unpacked | the table of zeros and the unpacking took 3% to 19% less, which is 1% to 4% of the Ising build |
| no lookup of free coordinates if each gate has its own, and a mask's bytes read one by one without AVX-512 | fewer instructions, but within the noise |
| [the filter backs off](bugs/a-futile-filter-never-backed-off.md) | within the noise |

## Classes were lumped

I found it in a log of each stage's counts, and no profile had shown it. In a stretch of weak fields, stages ended after 27 to 43 gates. With 43, one class had 27,000 terms, and 520,000 rows were moved for 14,000 visits.
Yet such gates never change which qubits a string has, so a class should have held a few hundred.

A class's hash took the coordinates that the stage cannot change, with 0 for the others. Under X and Y on one qubit, both coordinates are free unless the string has I there, and then both are 0. So all four letters hashed alike.
Which linked sets act on a term never changes within a stage, so the hash now takes that too.

| on one core, seed 1 | stages | rows swept, millions | visits, millions |
| --- | --- | --- | --- |
| `long-wait-large` | 186 to about 96 | 317 to 167 | 25 to 27, with stages that were given up |
| `by-weight-large` | 79 to 50 | 94 to 55 | 72 to 50 |

The first row's new counts are at P = 16. At seed 7741, with 1.3 million terms, `long-wait` took at best 2.47 s before and 1.81 after, and 2.67 and 2.01 in the median of three. Its gradient went from 0.39 s to 0.25, and its rounds from 1,374 to 850.

## Sweeping in place

Rows that stayed went on sheets of one row length, so that a sweep needed no walk and no copy. It is in [`experiments/ruled-sheets`](../experiments/ruled-sheets).

| sweeps over blocks and moves, in samples | copying | in place |
| --- | --: | --: |
| `long-wait` | 1.76 | 1.62 |
| the same with AVX2 alone | 2.06 | 1.88 |
| `disorder` | 2.01 | 2.10 |
| the same with AVX2 alone | 2.64 | 2.74 |
| lattice | 1.34 | 1.30 |

That is 3% of a build at best, so it stays out. I had guessed 20%. The walk and the copy are only a quarter of a sweep, and the copy also hid the wait for memory. Values must still be read and written one by one, a
row that comes back from a block needs a pile for its length, and a row that leaves makes another move.

A row takes about 70 instructions, in eight loops of 4 to 12. Only columns would remove most of those. Both forms were left on paper:

| form | gain in a build | why not |
| --- | --- | --- |
| planes of key bytes | 1.2 to 1.3 where keys are dense | even at 34 qubits a packed key has 6.4 bytes for 9, so rows would grow by 14%, and a lattice's by half or more |
| columns of masks and of packed bytes | about 1.15 | it needs AVX-512's moves of bytes, and all processors must have one order of rows |

## What else failed

| tried | result |
| --- | --- |
| fetching the next sheets a piece at a time, between the steps of a batch | 3% of the sweeps, which is within the noise. The first line of each page took the whole wait |
| looking for 32 sheets' pages at once | the same |
| checking all places at once, so that loops over values need no bounds | the compiler made gathers and scatters of them, which are no faster on AMD's processors |
| expanding keys into a register of real zeros, against a false dependency | no change |
| cutting a class's words into halves before hashing them, for wider vectors | a third slower with AVX-512 |

## What remains

In `disorder`, sweeps are still 43% of a build. Its stages all have 64 gates, and its blocks are even within 5% at P = 16. Only longer stages would halve them. One sweep could serve two stages, with the classes of
both, but that takes seven maps and an undo that spans them. The table of zeros has 17% of `ising-10m`, and a third of its lookups is the first read of a bucket.

## Three designs that were not built

An earlier study measured them in prototypes, on one core.

| design | gain | why not |
| --- | --- | --- |
| threads that share one table of resting terms | 1.6 to 2.2 times, and 1.07 on wide keys | It works on one host only, so there would be two engines. It mostly takes more memory: 3,889 MiB for 3,395 on `ising-91m`, and 2,309 for 733 on wide keys. Over messages a stage would need 2.7 to 4.4 round trips |
| a dense array of all 4^n values | `deep-large` needs no build of 12.5 s, and its gradient is 18 times as fast | It works on one host, and only for jobs that truncate nothing and have no noise |
| dropping terms that cannot reach the value | 1.03 on `ising-10m`, 1.04 on the lattice, 1.09 on scrambling, 1.15 on chemistry and 1.30 on wide keys | It changes `terms` and `pairs`, so it needs a field of the job. Its bound bites only in about the last step |
