# An upgraded ladder counted what it had restored

**How it showed.** `a_stored_ladder_with_a_large_scale_ends_where_a_new_one_does` began to fail when the build's charges changed: the stored folder ended at a cut-off of 0.0777, and a new job at 0.0778.
It had passed by luck. The two already differed at 17, 18 and 19 MiB before that work, and three digits hid the difference at 16.

**Cause.** A rung's share is its peak, less what it began with beyond a base. The base was whatever a rank held at the first rung. After an earlier release's folder had been restored, that was three pages more than in a new job.
A ladder that began under this release saves its base, so faults did not change it. Each answer was right for the cut-off that it named.

**Wrong guesses.** The new router's shared buffers were blamed first, but two ranks on one machine have none. Then taking off only what the restoring had charged left one page, which was scratch of a resumed rank's first rounds.

**Fix.** The base is what is charged when the ladder starts, without the rounds' scratch and without what the restoring has charged. The two now agree at each budget from 16 to 20 MiB.

**Test.** The same one, now at three budgets.
