# A hung disk under the operator was not named

**Found by** a model that wrote none of the code, testing the deadlines of disks with FUSE.

**How it showed.** The operator's folder was on a network disk that hung, and `--dir` on another. The job waited and named nobody.

**Cause.** Ranks write those files themselves, and a rank in a disk call passed for one that computes. The same held for any solver's own files.

**Fix.** At each beat the agent reads `/proc/PID/task/TID/syscall` for two of its busy ranks, in turn. It follows one that sleeps in a call on a file. If that
rank has not woken for `--timeout`, it is named as stalled, with the file where the call has a descriptor. The job waits, as for its own disk.
Marking calls on the rank's board was weighed, but would have covered only the operator.

**What failed.** A rank that lingered in closing a socket was named too. A `close` now counts only in a sleep that no signal ends.

**Cost.** Up to two reads of `/proc` a beat. The kernel shows the call only to a process that may trace the rank, so ranks of `mpirun` can stay unnamed under Yama.

**Test.** `a_rank_that_a_disk_holds_up_is_named_and_waited_for`, in `crates/agent/tests/jobs/culprits.rs`, where a file lease holds up an `open`. The finder's FUSE script passed too.
