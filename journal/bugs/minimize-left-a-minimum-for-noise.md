# `minimize` left a minimum for truncation's noise

**Found by** a second model, which asked why a test of units had been loosened from 1e-6 to 1e-5 when searches began to end at stale points.

**How it showed.** On a ring of 8 at a cut-off of 1e-4, the walk reached the true minimum, with an error of 2e-6. A search around it then found a point far along a flat valley that was lower by 6e-5 ± 2e-4.
From there it followed noise down to 9e-4 under the true least value. Those long searches also enlarged rounding from 5e-15 to 3e-6, so that the observable's unit changed the answer.

**Cause.** A gain counted if it was over the noise at the best point. That says nothing of the noise at a far one.

**Fix.** A far point's gain under one cut-off counts only if it is over the sum of the two errors. A job with `"errors": false` goes on as before.

| on that ring | builds | value less its point's true one | between two units |
| --- | --: | --: | --: |
| before searches ended at stale points | 17 | -1.8e-4 | 4e-14 |
| with that | 21 | -9.1e-4 | 3e-6 |
| **and this rule** | **12** | **-4.6e-7** | **4e-15** |

Of eight other cut-offs, seven ended as before, and one took 14 builds for 23. A gain of several cut-offs can still be noise, and four of the nine end 4e-4 to 8e-4 under their true values.

**Not tried.** Asking the errors about every gain: they are so cautious that real ones would be refused. Asking whether the gain is over the gap between promise and build: a stale build's promise can be far off where the gain is real.

**Cost.** One probe for each such point.

**Tests.** `test_it_does_not_leave_a_minimum_for_a_gain_that_truncation_explains`, and `test_units_and_a_constant_change_nothing` at 1e-6 again.
