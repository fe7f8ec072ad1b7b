# A full disk had no room for the bin through which it would be freed

**Found by** a model that read the code, and reproduced by another that wrote none of it.

**How it showed.** A job on shared storage moved from four hosts to one, and another writer filled the disk just after its first commit there. It exited with 75, and left 14 MiB of garbage in the three old folders.
Launches on one host and on four then exited with 75 at once, until other files were removed. The commit stayed whole. That was on ext4, and on a tmpfs that was also out of inodes. A tmpfs that only lacks blocks was freed.

**Cause.** An heir removes an inherited file by moving it into a bin, so that a late removal cannot hit a successor's file. It made a new bin for each file, and that takes a block or an inode.

**Fix.** The heir makes each bin when it takes its lease, before it copies anything, and keeps it until the lease ends. The check before each move is as it was, and a successor still removes the bin.
In the same trial the old folders were emptied on both file systems, and the next launch on one host committed.

**Cost.** An empty folder `bin.new-N` in each inherited folder while the job runs.

**Limit.** The old folders still go only after a commit of the launch that inherits them. A launch that is killed between the two leaves them, and the next needs room for a commit first.

**Tests.** `an_heir_has_its_bin_for_as_long_as_its_lease`, in `crates/agent/src/lock/fence.rs`, fails without the fix. [The trial on real disks](../../experiments/full-disks-and-lone-files) needs `strace`, and is not in CI.
