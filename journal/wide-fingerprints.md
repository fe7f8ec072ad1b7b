# Fingerprints for 10^11 terms

A build no longer starts again: see [the table of zeros](table-of-zeros.md#no-second-start).

## The problem

A term that is 0 is filed under a fingerprint, with no key. Two terms with one fingerprint pass for one, and the answer is wrong with no sign. Among N terms the chance is N² / 2^89 with 88 bits:
1.2e-10 at 2^28 terms, 1.6e-7 at ten billion, and 1.6e-5 at 10^11. [No smaller file can be exact](bugs/W15-one-map-of-fingerprints.md), so the chance can only be made small.

## Options

| option | chance at 10^11 terms | cost |
| --- | --- | --- |
| 112 bits throughout | 1e-12 | Built and timed below: 7% more memory and a quarter more computing, for every job that files terms |
| Widen at 2^28 terms, and let those already filed match any tail | 9e-8 | None, but each later term can still meet one of the 2^28 old ones. For 1e-10 the change would have to come at 2^18 terms, which is the first option again |
| **88 bits up to 2^28 terms, and then start again with 112** | 1e-12 | Chosen. Smaller jobs keep their memory and bits. A larger one repeats its first 2^28 terms, which is 3% of ten billion |
| Check links against the record's keys while pruning | | Not built. It sees only the links that are kept, and a collision can also overwrite the mark that a term adds to the value |

A build that has filed nothing by then just goes on with 112 bits. Keys of one word never need them.

`ising-10m` at P = 2 with no commits, in turn, on a machine with a load of 23 to 37 on 32 cores:

| | processor seconds | worst rank, MiB |
| --- | --- | --: |
| `30f970d` | 14.6, 15.4, 14.7 | 260.3 |
| 88 bits, with the width tested in each lookup | 16.2, 15.2, 15.8 | 260.3 |
| 112 bits throughout | 18.6, 19.3, 18.3 | 279.2 |

We had guessed that a well-predicted test of the width would be free. It was not, so the table's two loops are now compiled once for each width, and compare the tail as a number.

## A real build past the limit

`ising-91m` with `max_weight` 15 and `min_coefficient` 2.7e-5, at P = 8, one run each under a load of 75 to 110. Both gave 353,847,065 terms, 1,673,555,479 pairs and the same two values to the bit.
The worst rank took 2,506 MiB for 2,334, and the job 947 processor seconds for 659. A job just past the limit is the worst case for starting again.

## What stays at 95 bits

A block finds partners by fingerprint too, and its cell is full at 32 bytes. It had seven bits to spare, so it now compares 95. That is enough: a term meets only the others of its block. With 10^12 visits in
blocks of 10^4 terms the chance is 1e-13, and it is 4e-11 if every block were as large as a class may be. A block's notices get their tails from the keys.

## The test

A collision cannot be put into a circuit, since the map is drawn from the circuit's digest. But an algebra's `keep` is not in that digest. So the test works out a key whose narrow fingerprint equals the
observable's, and has `keep` steer the build to it. Unit tests widen at 16 terms. With that limit raised, the test fails.

A build of `30f970d` that was stopped with filed terms and notices in flight resumes as it is, because the first 88 bits have not changed.

## Through kills and resumes

A scratch build took the limit from its environment. It ran `ising-200k` and drawn circuits at P = 1 to 17, with the limit at 0 to 95% of their terms. Each run was killed or stopped up to six times, most under
`--commit-every`, and a quarter were begun by `30f970d`. Counts, values and slopes were held against that release, to the bit.

| found | the wrong guess | now |
| --- | --- | --- |
| 7 of 94 runs had other bits. The six that we looked at differed in the last bit of a slope. | That a tail changes only what is filed. It also made a notice longer, so passes ended elsewhere, and terms arrived in another order. | Passes leave tails out of their count. None of 187 runs differed, of which 78 started again. |
| From reading: a build that started again had no bound on its value's error. | That `Build::start` makes all of a build. Its caller turns on the count of leaks. | The new build inherits that. |
| The test above never started again. | That its idle gates made stages. They acted on no term, so the circuit dropped them. | They now act at an angle of 0, and a second case files terms before it widens. |

With the limit at 300,000, `plan` asked for 22.7 MiB for `ising-1m` at P = 3, against 20.9 with narrow fingerprints. The job ran within that budget, at 21.6.
