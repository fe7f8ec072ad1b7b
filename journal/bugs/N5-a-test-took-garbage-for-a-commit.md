# A test of `plan`'s disk took garbage for part of a commit

**Found by** CI, under a load of over 100 on 32 cores.

**How it showed.** `a_first_build_asks_for_the_disk_that_it_uses_and_finishes_on_that` failed once: `plan` asked for 58,060,992 bytes, and twice the folder was 57,807,678.

**Cause.** The test takes a folder's size for that of its commit. On an idle machine that is 29,165,396 bytes, of which 256 KiB are garbage. In eight slowed runs, timed cuts left from 28.93 to 29.30 MB.
`plan` gave the same figure each time. So it asks for 0.4% more than two bare commits, and the test had passed on the garbage.

The manual's rule has been the plan and three cuts since [an accepted job filled its disk](B4-an-accepted-job-filled-its-disk.md). Here that is 57.4 MB, before the ledger, the index and that garbage.

**What was weighed.** Taking the unsaved bytes off all three cuts gives 57,809,924, which still fails. To pass, `plan` would have to give up nearly all of its margin, and a job that is accepted could fill its disk again.

**Fix.** The test holds `plan` to what it was held to on an idle machine, on any machine. That is looser than before in a slowed run that had lost its garbage, by up to 0.9%, and stricter in one that had more. The product is unchanged.
