# The replay's inner loops

Times are from a shared virtual AMD EPYC with AVX-512, with `"errors": false`, no commits, shapes at seed 4411, and builds without link-time optimisation. The timed cores
were reserved, but the host's load was over 100, and the same run differed by up to a third. So single changes are given as shares of a profile.

## The roofline

Before [placement](placing-groups.md), blocks took 44% of an evaluation of `ising-91m` on 16 cores, and rounds nearly all the rest. Small programs gave the floors,
with all data in the first-level cache:

| loop | ns |
| --- | --: |
| a pair, one number at a time | 1.98 |
| both ends in one register | 1.31 |
| two pairs in one, and four | 1.02, 0.93 |
| four, with the processor's gather and scatter | 2.29 |
| a lookup: checked, by a gather, and unchecked | 0.66, 0.50, 0.27 |
| a flow added to its gates: by masked additions, by a table of ones, and transposed | 2.41, 2.98, 2.73 |
| the same, four flows at a time | 0.98 |

`ising-91m` keeps about 250 million pairs and as many visits. Three sweeps at 1.31 ns, eight lookups at 0.27, and two trips to a slot in memory at 2 come to 2.5 core-seconds.
It takes 6.1, where it took 10.4.

## Changes

| change | job, at P = 4 | share before | after |
| --- | --- | --: | --: |
| Sum flows in fours. The 16 sums of their subsets fill two registers, and a permute gives eight gates theirs | lattice | 11% | 7% |
| Fetch one staying output's slot with each pair | `ising-10m` | 20% | 6% |
| Unpack columns with code for each width | `ising-10m` | 11% | 3% |

Blocks of 2,048, 4,096 and 8,192 visits took 167, 149 and 146 ms on `ising-10m`, and 491, 476 and 433 on the lattice. Each doubling adds about 2% to a rank, so only
ranks of over half a million terms get the larger ones.

Both ends of a pair share a register, which needs no AVX and leaves no odd pair at the end of a run. Places are checked once for a block. Those two were not timed by themselves.
Nor was the sum by gates without AVX-512; a test holds it to the same bits.

## Where it stands

An evaluation on 16 cores, in ms, for `4ad27e01` and then with placement, these loops and the checksums of the plan. Each is the median of five.

| job | before | after |
| --- | --: | --: |
| `ising-91m` | 655 | 386 |
| lattice | 201 | 158 |
| hub | 99 | 61 |
| scrambling | 62 | 46 |
| Hubbard | 101 | 90 |
| deep | 248 | 207 |
| wide | 275 | 219 |
| `ising-10m` with shuffled qubits and gates | 48 | 33 |
| long-range Ising chain | 84 | 64 |
| lattice with a parameter for each gate | 50 | 47 |

The first five were run again under a load of 300, when both programs took two to six times as long. The gains were then 1.6 times on `ising-91m`, 1.04 and 1.1 on the lattice,
1.1 and 1.3 on the hub, 1.1 and 1.4 on scrambling, and 1.4 and 1.2 on Hubbard.

The aim was 1.4 times, which the lattice, scrambling and Hubbard **miss**. At P = 8, Hubbard spends 49% in its blocks, 5% on checksums, 17% waiting for the slowest rank of each of its
212 rounds, and 22% on the 37% of its values that still cross. In a plan with keys, finding the masks and their products takes about 45%, and has hardly changed.

## What failed

- **Gathers and scatters** are slower here than loads and stores.
- **Unpacking the rows that share a shift together** took 13.5%, against 10.6% for the plain loop.
- **Leaving the pairs' loops inlined** in the block's. The sum of slopes went through the stack, which took 12% of an evaluation.

## Wrong guesses

- **That a value which stays costs nothing.** The round had been fetching slots ahead, and the block did not. With faster pairs and no fetching, an evaluation gained next to nothing.
