# A limit on weight dulled the growth

**Found by** a second model, which ran the same circuits with and without `max_weight`. It was never released.

**How it showed.** A point was off by 0.28, which is 35 times its build's error, and had a growth of 1.5. With no limit it was as far off, and had one of 61.
Another build stayed under 2 even at random angles.

**Cause.** Once *keep* had refused anything, the bar for [setting a scaling aside](../noticing-a-stale-build.md) was twice all dropped squares, so that no true loss could be over it.
Then nearly all of pruning's losses counted too. They are large and hardly grow.

**Fix.** The bar is a hundredth of the dropped squares, or three cut-offs if that is more. These are 951 points, under three settings of the limit and the cut-off:

| bar, in dropped squares | caught of 327 far points | flagged of 459 good ones | points of blind builds |
| --- | --: | --: | --: |
| 2 | 255 | 59 | 0 |
| **0.01** | **305** | **100** | **0** |
| 0.001 | 317 | 163 | 0 |
| 0.0001 | 321 | 218 | 0 |
| three cut-offs alone | 325 | 354 | 457 |

The last would have deleted the rule, and measured just what a new build changes. But it sets the refusals aside, and a fine build then has nothing left to count.

On 954 points of new seeds, the catch rose from 265 to 293 of 305, and the false alarms from 67 to 121 of 506.

**Cost.** Those false alarms. And a small job whose few refusals are all large is blind, so all its other points have strayed: 7 of 60 jobs of 3 to 6 qubits, where 2 were before.

**Test.** `stale::nor_does_it_under_a_limit_on_weight`, which read 1.02 for 1.99.
