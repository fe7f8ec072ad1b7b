# Slow copies brought no local save

**Found by** a model that wrote none of the code, testing solvers.

**How it showed.** A solver added 24 MB a second to its shelves, on a network that carried 10. A crash lost 21 s, though the disks were fast.

**Cause.** A local save was chosen only by what a commit costs the ranks. Copies that travel on a spare core cost them nothing, but no other cut can be made until they have arrived.

**Fix.** A cut also becomes a local save if its commit would take longer than the bound. That commit is made once it takes a tenth of the time since the last, or after 15 minutes. The finder's crash then lost 0.2 s. Builds that can have parity keep their pace.

**Cost.** In such a job, a lost disk costs up to ten times a commit's length, where it cost about two.

**What is left.** While such a commit is under way, a crash can still lose more than the bound, as the log warns. Saves would have to pass a commit for that.

**Test.** `copies_that_cost_nothing_but_take_longer_than_the_bound_*`, in `pace_tests.rs`, which failed before.
