# A sparse `zipf` job is predicted too high

**Found by** a model that wrote none of the code, testing memory. It is still open.

**How it shows.** A `zipf` job with 100 sends in each of 100,000 layers, at P = 32, is refused with one and a half times its real peak.

**Cause.** The formula lets one rank own two of the hottest keys, and charges each record that arrives for them like one that the rank has sent. Its layers come to 5.0 MiB, where the fullest rank has 2.7.

**What was tried.** Such records were charged no notes of waves, and two hot keys became one and a half. Fourteen sparse jobs, at P from 2 to 70, were planned and run:

| predicted over real | before | after |
| --- | --- | --- |
| the peak of that job | 1.58 | 1.44 |
| the peak, over all jobs | 1.18 to 1.84 | 1.13 to 1.69 |
| the layers, over all jobs | 1.15 to 3.06 | 1.08 to 2.89 |

That job would then be accepted, but two others stay over 1.5, and the least margin is halved. Nothing keeps a hash from giving one rank both keys, and a prediction that is too low stops an accepted
job in mid-run. It was dropped. A real fix needs a model of how the records of hot keys pack into a wave's blocks, where most of the error lies.

**A second attempt, which was undone.** The hottest keys are the numbers from 0 on, so their owners are known at any P. [This formula](../../experiments/owners-of-hot-keys) followed 16 of them through each hop.
In 104 random jobs, the first job went from 1.57 to 1.36, and the range from 1.07 to 1.96 to 1.07 to 1.57. The 53 with the least margin finished at exactly their prediction.

A model that tested it then found a job that was accepted and ran out: 795,449 terms, with 19 sends in each layer, at P = 32. Its layers were still predicted well. But the same count of hot records sizes a wave's
scratch, where the old excess had mostly covered [a table that was too large](B1-a-hot-keys-writes-swelled-a-waves-table.md). A job that stops is worse than one that is refused.

**A third attempt, with that table mended.** The same formula was tried in two forms, on 131 sparse jobs at P from 2 to 48. Four were the hard cases of the tests, and the rest were random.

| the real owners size | predicted over real | jobs over 1.5 | the first job |
| --- | --- | --: | --: |
| nothing, as today | 1.14 to 2.02 | 16 | 1.57 |
| the layers | 1.14 to 1.93 | 9 | 1.36 |
| the layers and a wave's scratch | 1.13 to 1.81 | 6 | 1.36 |

Each job finished in the lower of the two new predictions, the one that had run out included. But neither form closes the bug: six jobs at P = 48 are still refused at one and a half times their peak.
The second attempt also passed its random jobs, and only a search for bad cases broke it. This one has had no such search, so it was undone.

**Tests.** `tests/known_bugs/memory/prediction_refuses_a_job_that_would_fit.py` is expected to fail. `the_prediction_covers_long_waves_to_hot_keys` in `crates/cli/tests/end_to_end/memory/accepted.rs` has the job that ran out.
