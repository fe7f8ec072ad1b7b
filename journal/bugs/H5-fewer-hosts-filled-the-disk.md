# A launch on fewer hosts filled the disk, and so did the way back

It is **open**.

**Found by** a model that wrote none of the code, testing changes of hosts on small disks.

**How it showed.** On shared storage, a job moved from eight hosts to two. It copied the ranks and filled the disk before its first commit. After that the old list filled it too.

**Cause.** Each rank's old place is kept until the next commit, which has no room beside both. A resize likewise keeps the old commit beside the new ones. `plan` counts neither.
The commit stays whole, and the job goes on when it is given more room.

**What failed.** A fix was built and taken out again (`Job::Release`, in the commits before `dc388bb`). Once every machine had sealed its store, each dropped the ranks that it did not keep, and the cuts in the folders that it inherited.
That mended the way back, though the move itself still needed room for a second copy. On local disks the simulation showed that an added host then takes the only copies with it, if the longer list is given up.
On shared storage it took away a spare copy that had hidden [a deleted file](L-a-resumed-resize-deleted-the-old-commit.md), and a commit was lost. A full disk is the smaller harm, so nothing is dropped before a commit.

**A lead that stands.** An heir removes an inherited file through a bin, which it must make, and a disk with no free block refuses that. The job would then exit with 75 after its commit. This is from the code, and was not reproduced.

**Test.** `tests/known_bugs/operating/fewer_hosts_fill_a_tight_disk.py` shows it.
