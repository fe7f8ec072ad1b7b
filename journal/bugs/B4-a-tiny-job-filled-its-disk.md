# A tiny job filled the disk that `plan` asked for

**Found by** a model that ran the limits which the journal admits.

**How it showed.** A synthetic job of 10,000 terms under `--commit-every 1` was accepted on the 776 kB that it asked for, and exited with 75 and `No space left`.

**Cause.** The figure counted only commits. A folder also has a ledger, and 256 KiB each of garbage and of index pile up before a tidy-up, which then copies what is live. Of 20 such jobs, those that asked for under 2.1 MB needed
up to 1.25 MiB more for each machine, and 2.3 MiB at most in all. Those that asked for more needed nothing more.

**Fix.** `plan` asks for at least 4 MiB for each machine's folder under `--commit-every`. Without that it asks for at least 1 MiB, which follows from the store's bounds: no failure was seen there.

**Cost.** A tiny job is refused on a disk that is smaller than that.

**What failed.** Adding 2 MiB to every figure also mended it, but gave the tests of large jobs more room than they have now.

**Tests.** `a_tiny_job_has_room_for_its_index_and_its_garbage`, in `crates/cli/tests/end_to_end/faults/small_disks.rs`. Two tests of the ratios between figures of `plan` now take a job with ten times the terms, and assert the same.
A second model found those as strict, but saw that the floor had loosened `a_job_asks_for_the_disk_of_every_cut_that_it_cannot_leave_out`, whose disk followed `plan`.
That now has its old disk of 1.2 MB, and checks that the build asks for more than the floor.
