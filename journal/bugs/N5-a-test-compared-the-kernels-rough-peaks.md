# A test compared the kernel's rough peaks

**Found by** CI, on a loaded machine.

**How it showed.** `evaluations_add_neither_memory_nor_disk` saw 5,780 KiB for 20 evaluations and 6,692 for 400, and allows 512 more.

**Cause.** It read `peak_rss_bytes`, which has the kernel's [counting error](../a-true-peak.md). In eight more loaded runs of the long job, that was up to 400 KiB over the exact peak, which stayed at
5,780 to 5,784. `94b79f1` had such an excess in one run of eight. The exact peak of the run that failed was not printed, so its cause is inferred.

**Fix.** The test reads `exact_peak_rss_bytes`, as the others that compare two peaks should. Its jobs and its limits are the same.

**Cost.** None.
