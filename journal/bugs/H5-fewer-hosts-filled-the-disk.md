# A launch on fewer hosts filled the disk, and so did the way back

**Found by** a model that wrote none of the code, testing changes of hosts on small disks.

**How it showed.** On shared storage, a job moved from eight hosts to two. It copied the ranks and filled the disk before its first commit. After that the old list filled it too.

**Cause.** Each rank's old place is kept until the next commit, which has no room beside both. A resize likewise keeps the old commit beside the new ones. `plan` counted neither.
The commit stays whole, and the job goes on when it is given more room.

**What failed.** A fix was built and taken out again (`Job::Release`, in the commits before `dc388bb`). Once every machine had sealed its store, each dropped the ranks that it did not keep, and the cuts in the folders that it inherited.
That mended the way back, though the move itself still needed room for a second copy. On local disks the simulation showed that an added host then takes the only copies with it, if the longer list is given up.
On shared storage it took away a spare copy that had hidden [a deleted file](L-a-resumed-resize-deleted-the-old-commit.md), and a commit was lost. A full disk is the smaller harm, so nothing is dropped before a commit.

**First fix.** If `--dir` holds the job at another P or number of machines, `plan` adds that folder's size to its figure, and judges the disk by the sum. On a tmpfs that was set to that figure and 64 KiB before
each launch, five moves between eight hosts and two, and three resizes, all committed. The figure was 55 to 75 MiB, against 36 for a new folder. Local disks were not tried.

**Why a launch was not refused at first.** After a move or resize that was cut short, the folder already holds some of the new copies, and its size does not say how many. The sum is then too high, and would refuse a folder that can go on.

**Second fix.** The status file says whether the move has begun, since it has the P and the machines of the last launch. Until it has, the sum is right, and `solve` refuses with 3. After that, it tries as before.
My first version gave `plan` the same exception, and a test of an unfinished resize caught it. A move that could have squeezed through is now refused too: the sum allows for two new commits, and the old one goes with the first.

**A lead that proved true.** [A full disk had no room for a bin](H5-a-full-disk-had-no-room-for-a-bin.md). That is fixed.

**Test.** `a_resize_or_a_move_that_lacks_the_room_beside_the_old_commit_is_refused`, in `crates/cli/tests/end_to_end/faults/small_disks.rs`. `plan_counts_a_folder_that_stays_during_a_move_or_resize`, in `crates/cli/tests/end_to_end/budget.rs`, checks the figure.
