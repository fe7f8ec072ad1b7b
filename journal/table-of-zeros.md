# The table of zeros

## The problem

With the record off the heap, the table of zeros is most of a build's memory on `ising-91m`: 17.5 bytes a term of 25. It was also a sixth of the job's processor time.
It probed linearly at a load of 0.77 to 0.9, with 14 or 15 bytes a slot. A term could lie 2,000 slots from its first, so its place implied almost no bits.

A trace of one fingerprint in 32 showed the work to be done:

| | |
| --- | --- |
| notices | 501 million, or 5.5 a term |
| of them, find their term | 82% |
| only ask; only file; do both | 27%; 26%; 46% |
| stages until a term's next notice | up to four for 80%, and over twelve for 6% |

## The least on paper

A term needs its fingerprint less the log of the number of terms, 1.4 bits more, and its visit. That is 96 - 26.4 + 1.4 + 31 bits, or 12.75 bytes, and 11.75 with the old 88 bits.
Two dependent reads of far memory take 12 ns on this machine when many are under way.

## Four tables

One thread inserted 178,000 or 5.7 million terms, which are a rank's at P = 512 and 16, and then looked up twice as many. Times are ns of that thread, on a shared machine with a load of 50 to 230 on 32 cores.
They vary by a quarter between runs. The last column is the table's processor seconds in a profile of `ising-91m` at P = 4 or 8, with the old table's in the same minutes.

| table | bytes a term | small: new, found | large: new, found | in the job |
| --- | --- | --- | --- | --- |
| linear probing, 88 bits | 16.5 and 19.4 | 63, 8 | 109, 17 | |
| two sorted lists with no gaps, and a directory | 13.4, and 14.5 in a merge, on paper | 166, 17 | 225, 30 | 39 for 28 |
| two choices among buckets of 31, and more buckets as it grows | 14.1 to 15.8, on paper | 118, 11 | 157, 20 | 37 for 28 |
| **two choices, and larger buckets as it grows** | 14.3 and 14.6 | 53, 13 | 72, 25 | 21 for 25 |

The **sorted lists** were our first choice, since four notices in five change a term in place, and no term has two notices in a stage. We had reckoned 28 ns a notice. But a search among
seven neighbours takes 110 instructions, and each new term is sorted and merged twice. A second version, with batched merges and no branch in the search, was no faster.

With **more buckets**, each step of an eighth decodes and encodes every term, ten times in all, at 7 to 16 ns each. That was 14.5 of the 37 s.

With **larger buckets**, their number is a power of two and each goes from 17 slots to 32. A step then only moves bytes apart. Terms are decoded when the buckets split, 1.4 times each, and when
visits need four more bits. So steps can be small, and the load stays between 0.86 and 0.95. After a step a bucket is no longer full, so it cannot say by that whether to try the second. Ten spare bits of its
count are a filter of what it has turned away.

A lookup that finds its term is slower than before: it reads 3.2 cache lines where the old one read 2.2, of which one was often cached. It is twice the floor. That is the price of the bytes.

| also tried | result |
| --- | --- |
| a term's two buckets among 64 | Chance overfills some such group, and each time the whole table was rehashed: 244 ns a new term. It takes 1,024 |
| evictions one after another | 24% of all time, as two dependent misses each. They now go in rounds, with their reads fetched together |
| batches of 32, 64 and 256 notices | 42, 30 and 36 ns in the large table, for 25 with 128 |
| fetching tags 24 notices ahead, in the loop that compares | 28 ns |
| dropping zeros that are never met again | Not built. A filed term has no key, so nothing can tell, and the count of terms must be exact |
| writing all notices to disk, and joining them after the build | Not built. It takes 70 bytes a term of disk. A replay's inputs take 18 bytes a term of memory anyway, so the job's peak would hardly fall |

## No second start

A build that passed 2^28 terms [started again](wide-fingerprints.md) with 112 bits, for up to 44% more processor time. The other way is to let terms that were filed without a tail match any. With 88 bits
that left a chance of 9e-8 at 10^11 terms, and it was turned down.

A block's cell has room for 96 bits, and the new table pays for the eight more. With at most about 10^8 terms filed before tails begin, the chance is 10^8 N / 2^96: 1.3e-10 at 10^11 terms. That is what a job of 2^28 terms had before,
but more than the 1e-12 that the second start gave. It is a bound: a term takes its tail from its next notice, and early terms are met most often. Every job under 2^28 terms is 256 times safer than it was.

## What a cut writes

On 32 one-core machines with 1.16 billion terms, each byte a term in a cut takes half a second, and each cut rewrote the table. From the trace, with cuts at even shares of the notices, in bytes a term:

| each cut writes | 1 cut | 3 cuts | 7 cuts |
| --- | --: | --: | --: |
| the old table, whole | 16 | 44 | 99 |
| the new one, whole | 13 | 36 | 83 |
| all notices since the last | 38 | 58 | 67 |
| the entries that have changed, at 15 bytes | 14 | 26 | 43 |
| all filings, with every fingerprint logged as it comes | 15 | 21 | 34 |
| **the table at first, and then all filings, with new fingerprints logged** | 13 | 21 | 34 |

We had guessed that few entries change between cuts. But a quarter of the build changes two in three. What never changes is the fingerprint, which is two thirds of an entry.
A log from the start would cost a job with no cut in its build 11 bytes a term, so it begins at the first cut. To save no slot numbers, a restart repeats the log's insertions and steps of growth, and so gets the same slots. For that,
a term that comes back to life now keeps its slot.

A cut could only take arrays that lie in memory, and a separate array of filings would add a cache miss to every lookup. So a region can now be *streamed*: it is made only when a cut falls.

## Notices that wait

No notice may leave before its stage's verdict. At P = 16 the largest stage of `ising-91m` held 26 MiB of them beside a table of 70, and that was the job's peak. A rank now keeps one for every eight
filed terms, and puts the rest on a shelf that takes memory only if the budget has room. Passes end where they did, so no bit changes. `plan` then asked for 22.3 bytes a term, for 25.8, of which a smaller undo log gave up to one.
Its time was not measured alone. In one run each, with other changes between them, the build took 12.6 s for 11.2.

## A class's share

At ten billion terms, one in 32,768 is 305,000 terms, and a block takes about 200 bytes for each. That is as much as a whole rank of 4,096 holds. A class is now also held to one in 64 of a rank's terms, which changes nothing up to P = 512.
