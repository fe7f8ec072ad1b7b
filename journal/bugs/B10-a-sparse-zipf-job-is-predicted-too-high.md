# A sparse `zipf` job was predicted too high

**Found by** a model that wrote none of the code, testing memory.

**How it showed.** A `zipf` job with 100 sends in each of 100,000 layers, at P = 32, was refused with one and a half times its real peak.

**Cause.** The formula let one rank own two of the hottest keys, and let all of their sends arrive there unmerged. It also scaled those records by the fullest rank's share of the keys, on which they do not depend.

**Fix.** The hottest keys are the numbers from 0 on, so their owners are known at any P. The formula follows 16 of them through each hop, and takes the rank that gets the most.

Random `zipf` jobs of 40 to 3 million terms were run at P from 2 to 140:

| predicted over real, in 104 jobs | before | after |
| --- | --- | --- |
| the peak of the first job | 1.57 | 1.36 |
| the peak, over all | 1.07 to 1.96 | 1.07 to 1.57 |
| jobs over 1.5 | 13 | 6 |
| the least for the layers alone | 1.06 | 1.09 |

Of the 72 whose prediction fell, the 53 with the least margin ran again with exactly that as their budget, and all finished. The six that stay over 1.5 peak at 4 MiB or less, and pass
that mark by at most a quarter of a megabyte. The predictions for `zipf-90m` move by 1% at most.

**What failed.**

- Letting a rank own one and a half hot keys halved the least margin. Nothing keeps a hash from giving one rank both.
- Taking an even share of those records off, since any rank's entries include it, left one job's layers no margin at all. A prediction that is too low stops an accepted job.
- Without a ceiling on those records, `zipf-90m` was predicted 11% higher at P = 4,096, where it has no more of a peak.

**Test.** `predictions_for_hot_keys_in_sparse_layers` in `crates/cli/tests/end_to_end/memory/accepted.rs`.
