# Homes: notices stay on their machine

## The problem

Between machines a build waits for the network, and notices about zeros were 77 of the 150 bytes a term that the stages of `ising-91m` sent. Their answers were 16 more.
[A trace](table-of-zeros.md) showed 5.5 notices a term. Nearly four in five come of quarter turns, which pass a term's value along a chain of keys and leave each at 0.

## Options

Bytes a term of notices and answers that leave a machine at P = 512, against 93. Only the last was built.

| option | bytes, on paper | why not |
| --- | --: | --- |
| pack notices bit to bit, with each visit as its distance from the last | 73 | A fingerprint is 10 of a notice's 14 bytes, and random |
| send a short prefix first, and the rest only for new terms, with one checksum for all that were found | 46 | A filing would come two passes late, after the next question about its term. So each stage takes two more rounds |
| give a chain one owner, and send its root and its gates | 44 | The owner's bits no longer shorten an entry, and the fullest rank has 18% more zeros. That is a quarter more table |
| ask only when a term becomes 0, in the notice that files it | 95 | A row must carry its first visit, and the answer must be sent on to that rank |
| **make and file a zero on one machine** | 25 | |

## The design

The owner of a zero must follow from its key alone, since the term may be made again in any stage. But it may be blind to the shifts of all quarter turns. For the Ising circuit it then
depends on a string's X part. The trace had over 600,000 such cosets. The largest held 8,000 terms, and a term's own held 580 on average. That is too coarse for 512 ranks, and fine for 32 runs of 16.

So five to eight bits of the fingerprint are such a hash, and are the first bits of the owner's. No entry grows, and a block gets them with the fingerprint. A class goes to the same
run of ranks if every linked set that acts on it has only such shifts.

Two keys of one coset now share a fingerprint 32 times as often. While homes are even, at most one pair in 32 is of that kind, so the chance of a collision at most doubles. On the Ising circuit it rises by 0.02%.

## When homes are uneven

If the quarter turns span all keys, all terms have one home. No rule on the circuit can exclude that, since it depends on the terms too. So the survey counts sampled rows and notices by home, before they are sent.

| it finds | and |
| --- | --- |
| a home with too many rows | that stage hashes its classes over all ranks, and its notices travel as before |
| too many zeros, before any is filed | the build has no homes, and its fingerprints are drawn whole |
| too many later | all zeros move out, in passes. That sends one notice a term, once. Tails then begin 32 times sooner, since the home's bits may tell nothing |

Zeros leave in the order of their hashes, which would overfill the first buckets of a small new table. So the hash is mixed again after a move.

A post sends at once only lanes of up to twice an even share, and lanes within a home are 32 times that. They would each have waited for two more exchanges. So a post can name how many ranks are near.

## Measured

`ising-91m` with no errors and no commits, on 16 cores of a shared machine with a load of 60 to 200. Bytes are those of the loopback device up to the plan, pruning included.

| | with homes | without | `d2e12cb4` |
| --- | --- | --- | --- |
| P = 512 on 32 machines of one host: bytes a term | 156 | 210 | 185 |
| there, processor seconds | 265 | 290 | |
| P = 16 on one machine: build, s | 12.0, 11.6, 12.5 | 11.8, 12.1, 12.3 | |

The first two columns also place the plan's groups, which that commit did not. The fullest home had 0.4% more zeros than the mean, and 2% on `ising-10m`.

Those runs let a home have an eighth more rows than the mean. Counters in rank 0 at P = 512 then gave, for the stages alone:

| a stage's classes go home | notices that stay there | bytes a term on the wire, of 150 posted |
| --- | --: | --: |
| unless one home has an eighth too many rows | 56% | 94 |
| always | 68% | 82 |

So the limit for rows is now a quarter. At P = 32 that covered all large stages but one. We had reckoned that 77% of notices would stay. The rest are of stages that have the end of one layer and the start of the next, whose gates are linked.
Only a tenth of the rows stay, since most go to or come from a stage of other gates.

**The aim was a build 1.5 times as fast on a slow network, and it is missed.** With the loopback device held to 4 Gbit/s for all 32 machines, `f36c6a16` took 43.0 and 44.3 s, and `30f970d` 44.7 and 44.5. They sent 162 and 188 bytes
a term. The pruning, with its placing of groups, now sends about 62 where it sent about 40, and the job has 220 rounds for 157.

Ending a stage where quarter turns begin would keep about 8 more bytes a term at home. It was not built, since it adds stages to every evaluation.
