# A copied executable was refused at the budget that `plan` gave

**Found by** a model that wrote none of the code, checking a record of requests against the promises.

**How it showed.** After `dd bs=4M` had copied the executable, `xor-100k` on two ranks ended with 3 at `plan`'s budget: it needed 5.8 MiB, and had 4.5.
After `dd bs=4k` or `bs=64k` it finished.

**Cause.** Such a copy lies in huge pages of the page cache. The executable's first segment began at 2 MiB, at offset 0, and had grown past 2 MiB.
So the kernel could map a whole huge page at the first fault, before `main`. A rank charges the code that it sheds at its start as code that may come back.

**Fix.** The static executable is linked at 4 MiB plus 64 KiB, so that no address in it is aligned as its offset is, and no huge page can be mapped.
That costs nothing. Leaving the shed code out of the charge would have ended the refusal, and left the 2 MiB in the reported peak.

A solver that you link yourself can still get such a page, and is charged for it.

**Test.** `an_executable_that_was_copied_in_large_blocks_keeps_plans_budget` failed without the fix, on ext4 under Linux 7.3.
