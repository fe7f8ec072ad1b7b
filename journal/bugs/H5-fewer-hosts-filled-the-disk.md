# A launch on fewer hosts filled the disk, and so did the way back

Part of it is still open.

**Found by** a model that wrote none of the code, testing changes of hosts on small disks.

**How it showed.** On shared storage, a job moved from eight hosts to two. It copied the ranks and filled the disk before its first commit. After that the old list filled it too.

**Cause.** Each rank's old place was kept until the next commit, which had no room beside both places.

**Fix.** Once every machine has sealed its store, each rank is durable where it is to run. On shared storage a machine then drops the ranks that it does not keep, and the cuts in the folders that it inherits. Their ledgers stay until the commit.

That also comes just after an index has been replaced, which frees a block. So an heir no longer needs room for [its bin](../../crates/agent/src/lock/fence.rs) at a time when new cuts may have filled the disk.

**What failed.** At first local disks did the same. The simulation showed that an added host then takes the only copies with it, if the longer list is given up before a commit.

**What stays.** The move itself needs room for a second copy of the commit, and a resize for the old commit beside the new ones. `plan` counts neither, so the launch can end with 75 on a full disk. The commit is whole, and the old list or P goes on.
`tests/known_bugs/operating/fewer_hosts_fill_a_tight_disk.py` shows it.

**Test.** `a_job_that_has_moved_keeps_each_rank_in_one_place_before_its_next_commit`.
