# The waiver's notice understated the loss

**Found by** a model that wrote none of the code, on a link of 3 Mbit/s, and earlier on a crowded host.

**How it showed.** The notice said that a crash might lose 28 s, and one lost 75.

**Cause.** The figure was a forecast from a commit that had not ended, and was given once.

**Fix.** The leader remembers the figure. Just before the work at risk reaches it, another notice gives one that is at least twice as large.

**What it costs.** A line in the log for each doubling.

**Test.** `ranks_do_not_wait_for_a_disk_that_would_cost_a_tenth_of_the_run`, in `crates/agent/src/simulation/rules.rs`. It demanded one notice in all. It now demands one
that gives the waiver, and that each figure holds until the next.
