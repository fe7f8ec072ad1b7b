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

**Test.** `tests/known_bugs/memory/prediction_refuses_a_job_that_would_fit.py` is expected to fail.
