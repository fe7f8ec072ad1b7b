# A stop or a restart cuts a build whatever the disk

**Fixed** with [the jobs that were accepted on less disk than `plan` asks for](B14-jobs-filled-the-disk-that-plan-asked-for.md#jobs-that-were-accepted-on-less). The refusal now counts the blocks of the folder's files.

**Found by** a model that wrote none of the code, testing jobs on just the disk that `plan` asks for.

**How it showed.** Two SIGTERMs within the build of `ising-1m` at P = 2 filled that disk, and so did the next two launches. A rank that was killed at the start of a job with 447,580 terms in its observable did the same.
94b79f1 has both. With eight machines, one SIGTERM left a folder beside which each launch was refused: "commits need 79.2 MiB", of 79.2 MiB. The commit stays whole in each case, and more disk resumes it.

**Cause, from reading.** `plan` leaves out a build's cuts, which the pace skips where they do not fit. But `Pacer::step` obeys a stop whatever `lacks_disk` says, and keeps an order that it placed before the ranks
showed that they build. The refusal credited the folder with the lengths of its files, and not with their blocks.

**Test.** `so_they_do_on_the_least_disk_that_is_accepted`, in `crates/cli/tests/end_to_end/memory/just_enough.rs`.
