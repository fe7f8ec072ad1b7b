# A take-over filled the disk

**Found by** a model that wrote none of the code, giving each host 3% more disk than `plan` asks for.

**How it showed.** One host of four was killed. The others took over, one's disk filled, and the whole job exited with 75, though the lost host was back 10 s later.

**Cause.** `plan` sizes the usual layout, and nothing looked at the disk before ranks were fetched.

**Fix.** After its survey, a machine that is to keep more ranks asks for room for two commits of them, taking them to be like its own. If it lacks that, the others wait, as they do for memory.

**What failed.** The check was at first left out under `--resize`, which stays in the command of a job that has grown. A model that tested it filled the disk so. It now counts in ranks of the commit, whatever their P.

**Cost.** A job whose state hardly changes may wait where it would have fitted.

**Limit.** A state that grows after the take-over can still fill the disk, and a disk that machines share is not tested. The last commit stays whole.

**Test.** `a_take_over_that_lacks_the_disk_waits` and the one after it, in `crates/cli/tests/end_to_end/faults/disks.rs`.
