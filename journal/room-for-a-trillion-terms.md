# Room for a trillion terms

10^12 terms on 4,096 to 16,384 processes are 2.4e8 to 6.1e7 terms a rank. No job of that size has run. The casts to 32 bits and the named bounds of
the crates were listed by a search, as were the engines' reductions, and the code was read around those that grow with the terms.

## The limits

| what | before | now | past it |
| --- | --- | --- | --- |
| visits in a build | 2^38 | 2^46, and less on over 2^17 processes, where an id would not divide exactly | refused |
| visits on a rank | 2^32 | the same | refused |
| inputs of a replay on a rank, at 16,384 | 2^26, unchecked: only the limit on visits kept ranks from it | 2^30 | refused |
| stages | 2^24 | 2^24 up to 1,024 processes, and 2^20 from 16,384 on | refused, after the last gate |
| a filed zero's visit and tail | one word, which a 39-bit visit fills | two words | |
| rows in one part of a survey, or with one mark of a home | 2^32 over all ranks, where the sum saturated and hid floods | a float from 2^31 on, in the same four bytes | |
| `max_terms` | 2^40 | 2^46 | refused |
| bytes of rows on a rank | 2^40 | the same | refused |

A row's visit gets its sixth byte only in the stage that passes 2^40, as it gets its fifth at 2^32. A notice that waits and an
answer that is owed have one more byte in every job. Nothing on the wire grows. Sums of 64 bits would have doubled each stage's reduction.

These were left:

- A class has a hash of 31 bits, so at 10^12 terms about 470 share one. A class may have a million. But the filter of classes that ask is then
  full, and holds nothing back. That costs traffic, and changes no answer.
- The loads of a crowded round and of a `PairTape`'s stage saturate at 2^32 for one rank, which is far past the point at which they count as too large.
- On 4,096 processes, 5e12 pairs are within 2^30 inputs a rank only if a pair leaves under 0.88 inputs. Those would take 8 GiB in each rank, or 35 bytes a term.

Offsets in the store, in copies and in shelves have 64 bits. One rank wrote a shelf of 4.06 GiB, committed it, and read every word back after a resume. So did one with a region of that size,
from its second copy, after its machine's folder was removed. Both were single runs, with overflow checks in the ranks.

## The tests

A test solver numbers its visits from just short of 2^32, 2^38 and 2^40, on 3, 66 and 257 processes. Fewer cannot get there with 2^32 each.
Every launch loses a rank and stops a few safe points later, and the bits are those of an undisturbed run.

**A wrong guess** was that the bits would also be those of a build that counts from 0. The counts are, but the gradient differs by up to 4e-16.
The stage that lengthens the visits is undone and run again, which leaves its rows in another order.

Saved notices changed their size, so unfinished builds of layout 2 are made again. The first version refused that layout's jobs with no gradient, whose empty list of notices had the old size.
Jobs were then stopped at each of their safe points under `9d68493` and `30f970d`, 533 in all, and every one resumed to the right answer. They were built, propagated afresh, checked, grown, rebuilt, resized, capped or fitted.

## What it costs

`ising-10m` with no errors and no commits, three runs each in turn, on 6 cores of a loaded host. The value keeps its bits.

| P | worst rank before, MiB | after | build before, s | after |
| --: | --: | --: | --: | --: |
| 4 | 105.80 to 105.82 | 105.81 to 105.84 | 5.2 to 5.3 | 5.5 to 5.7 |
| 64 | 8.41 to 8.42 | 8.38 to 8.41 | 8.3 to 9.1 | 8.7 to 10.2 |

Eight more runs each at P = 4 took 16.3 to 19.4 s of user time before, and 16.3 to 20.6 s after. So both builds were run at once on one core, where they share the noise.
On five cores their user times then differed by -0.7% to 0.5%. These figures are from before the survey's sums were widened.

Instructions were not counted. The host has no counters, and both builds crash under Valgrind.

## `plan --estimate`

It counts the job at cut-offs that halve, for 40 s or until 2 GiB is too little. Bytes are carried on along a line in the terms.
The terms grow as a power of the cut-off, which cannot stay over 2, since the squares of the coefficients have a fixed sum. It falls as the job levels off.

The model lets it fall along a logistic curve, at a rate that is called the *bend*. This is the estimate over the real count, from the last pilots that span a factor of 4:

| circuit | counted terms | real, times that | bend 0 | 0.15 | 0.25 | 0.35 | 0.6 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Ising, weight 14 | 9.8e6 | 9 | 1.28 | 1.23 | 1.19 | 1.15 | 1.04 |
| Ising, weight 16 | 1.3e7 | 744 | 2.44 | 2.00 | 1.64 | 1.26 | 0.48 |
| Ising, weight 18 | 1.5e7 | 15 | 1.03 | 1.02 | 1.01 | 1.00 | 0.97 |
| lattice | 5.3e4 | 218 | 0.88 | 0.80 | 0.73 | 0.66 | 0.45 |
| lattice, weight 8 | 5.1e4 | 37 | 1.31 | 1.23 | 1.16 | 1.09 | 0.89 |
| hub | 1.3e5 | 182 | 1.17 | 1.10 | 1.04 | 0.97 | 0.73 |
| Hubbard | 5.2e4 | 164 | 1.16 | 1.04 | 0.95 | 0.85 | 0.57 |
| wide | 1.8e5 | 52 | 6.87 | 4.62 | 3.31 | 2.28 | 0.85 |
| scrambling, without its cap of 4^12 | 1.4e6 | 12 | 3.69 | 3.38 | 3.15 | 2.90 | 2.25 |
| chemistry | 3.0e6 | 40 | 0.34 | 0.27 | 0.23 | 0.20 | 0.14 |

The likely figure takes 0.3, the low one 0.5 and the high one 0. Those were chosen on these circuits, and so were the margins.

Two counts were made afterwards. The lattice had 6.9e7 terms for an estimate of 6.5e7. The wide chain had 2.4e7 for 2.6e7, and needs 121 MiB a rank for an estimate of 130.
A job of 20 modes under `max_length` 8 had 5.8e7, below its range of 6.6e7 to 1.9e8.

What failed:

- The pilots cannot give the bend. At weight 16 their power is 1.90 and then 1.91, and it has fallen to 1.51 by ten billion terms.
- Ising's coefficients come in equal lots, so the power depends on where the cut-offs fall. The table's pilots end at 2e-4. Those of the real job end at 2.5e-4, and the estimate is
  2.7 times too high. With no bend it was 3.4 times. At a billion it is 1.55 times, down from 1.64.
- The first range went by the flattest of five steps, and began at 2.8e8 for ten billion.
- Chemistry's terms stand still for six halvings and then grow 300-fold in two. The first range ended at 5.0e7 for a real 1.2e8, so the high figure now allows for one more spurt.
- A job of 12 terms with a cut-off of 1e-300 spent its time on a thousand equal pilots. The job itself is now tried once they stand still.
- A pilot's time cannot be foreseen from the one before, so its ranks exit at a deadline.

## A tiny job on many ranks

Two terms, with default commits and 64 ranks for each agent, on 16 cores of one shared host, at `a130c89`. One run each:

| P | seconds | worst rank, MiB | private memory of a rank, KiB | worst agent, MiB |
| --: | --: | --: | --: | --: |
| 4,096 | 3.4 | 1.16 | 312 | 12.1 |
| 8,192 | 6.7 | 1.16 | 344 | 13.8 |
| 16,384 | 15.8 | 1.18 | 408 | 14.5 |

A rank's private memory grows by 8 bytes for each other rank.
