# A stop with a hung disk barely kept its limit

**Found by** the [independent check](../independent-check.md), whose trial `stops` allows the grace of 9 s and 3 s more.

**How it showed.** With one machine's syncs or writes hung, SIGTERM took 11.5 to 11.8 s, so a little load would have failed the trial.

**Cause.** The verdict came after 9 s. The launcher then gave its agents 2.5 s to end, though all had said their last, and the one on the hung disk could never exit.

**Fix.** Once all have, they get 0.75 s. It costs nothing.

**Test.** `stops-11001-0`, unchanged, took 11.6 and 11.8 s before, and 9.8 and 10.1 s after. No quick test holds that, since it would be a limit on time that load can break.
