# What gathered on one rank

All figures are single runs on four cores of a busy host, without commits. Sizes are the worst rank's, in MiB.

## The class of the key 0

A class's hash mixed a linear hash of its coset with its fixed coordinates. The salt changed only the linear hash's columns,
so the class of the key 0 had the hash 0 in every stage. On a few qubits a stage's shifts span all keys, so that class is all
there is: 12,000 gates on 6 qubits took 47 MiB on rank 0 at any P.

A salt in the mix would deal 190 such stages out at random, which gives the fullest of 64 ranks about 8 where its share is 3.
Adding the stage's number times the golden ratio to every hash costs the same, and deals them out almost in turn. The job
now takes 15.8, 8.3, 5.5 and 5.2 at P = 4, 16, 64 and 256. The floor is one class of 4,096 terms and 130,000 pairs at work. Its
evaluation takes twice as long at P = 16, 0.26 s for 0.13, since its values now do cross between ranks.

`PairTape` had the same fault, with another fixed rank. The first fix discarded the journal of an older tape, whose rounds
would now go elsewhere. That broke a solver with steps, which may not skip rounds. An older tape now keeps its owners.

## Small stages

Rank 0 took the last stages while each had up to 16,384 visits and pairs, and 131,072 in all. That is no bound in bytes,
and does not fall with P. Past the total, every earlier stage took a round among all ranks, however small.

Now ranks take turns, by the running total of bytes. The reduction that sizes a stage carries the bytes of 64 lots of
ranks, so all ranks deal the lots alike with no further message. A stage takes a round only if it feeds another turn, and that
round is between a few neighbours. There is no limit on the total.

Two coupled-cluster circuits on 40 qubits, at P = 128. Rank 0 could hold all of the first, and not of the second. These are
builds with overflow checks, and an evaluation is the median of 40, in ms:

| a turn | first: evaluation | worst rank | second: evaluation | worst rank |
| --- | --: | --: | --: | --: |
| 128 KiB | 18.8 | 3.51 | 44 | 3.30 |
| 256 KiB | 15.8 | 3.51 | 38 | 3.33 |
| 512 KiB | 20.0 | 3.51 | 33 | 3.38 |
| no end | 12.0 | 3.50 | 18 | 4.17 |

A long turn is free while the build's peak hides it. So a turn is 64 bytes for each of a rank's terms, and 256 KiB at least.
With 16 bytes, which was tried first, the first circuit took 37 ms for the release's 12 in its worst run.

| circuit | P | the release: worst rank | evaluation, ms | now: worst rank | evaluation, ms |
| --- | --: | --: | --: | --: | --: |
| the first | 128 | 3.15 | 8.6 | 2.77 | 9.8 |
| the first, on 8 machines by TCP | 32 | 5.04 | 6.3 | 4.68 | 10.6 |
| the second | 128 | 3.52 | 52 | 2.41 | 22 |
| the second, on 8 machines by TCP | 32 | 3.93 | 72 | 3.52 | 15 |
| `chemistry`, 6.9 million terms | 512 | 3.02 | 58 to 88 | 2.66 | 59 to 61 |
| the same, on 32 cores | 4,096 | 2.92 | 134 to 164 | 1.80 | 67 to 71 |

The last two rows had 16 bytes a term. In the second row neither version takes a round. About 0.3 MiB of each gain is
[code that is now unmapped](a-true-peak.md). With three evaluations, the second circuit takes 257 rounds for 395 at P = 16, and
659 for 461 at 256, most of them between neighbours. A stage that feeds another turn also costs the pruning one more open round.

One round for a whole turn was weighed and not built. It needs slots that only forward values, and a layer that is known
only when the turn ends. It would help only where turns are shortest, by about 10 ms an evaluation.

## Wide keys

Classes and blocks were limited in terms. A class of 4,096 keys of 2,000 qubits took 11 MiB wherever it fell. The limits
now count keys of 8 words, and fewer of wider ones. The job that showed it went from 14.4, 14.0 and 11.1 at P = 16, 64 and 256
to 10.7, 9.0 and 6.5. The guess had been that rank 0's stages were the cause there. They were not: half of the ranks had
the same peak at P = 16.

A replay's blocks were first cut by the same rule. That made evaluations 1.2 to 1.6 times as slow on a chain of 1,600 qubits, since each
block makes its own tables. They now shrink only beyond 32 words, which gave the time back and left the peaks of both jobs as they were.

What is left is a class that is too large. It is refused only once it has arrived, in three copies. That is bounded, by eight
times the limit, but it is the floor of such a job. Counting classes by their tags before any key is sent would remove it.

## The tables of stages

Every rank held 48 bytes for each stage in the record, 48 in the plan, and 20 in two arrays that were indexed by stage. A
rank now holds a byte for each stage, and rows only for its own. The arrays became a small hash table and a sorted list.

## Left as it is

- A stage's maps from keys to masks take 12 KiB for each word of a key, on every rank.
- A `Circuit` that is not in a file is whole on every rank, as are a `PairTape`'s shifts and its table of stages.
