# Sound folders passed for copies

**Found by** the model that wrote the test of file times, as a limit, and under `lazytime` by one that wrote none of the code.

**How it showed.** After `chmod -R`, `chown -R` or a power cut under `lazytime`, four sound hosts of five waited for the fifth, and in the end exited with 75.

**Cause.** A copy was known by the `ctime` of two files, which those change too. By its times, a `chmod` is just like `cp -a` over the folder.

**Fix.** Names tell them apart. The file `ledger-writes-N` is renamed after each write of the ledger, and holds its own time of birth, its folder's and the ledger's mark. A restore that writes over the folder leaves the newer name beside the
older ledger. One that removes that name makes a new file, with another birth. If neither has happened, the folder is sound whatever its times say. A name that is ahead of the ledger now also shows a restore that leaves the times in order.

**Weighed and dropped.** The test of times cannot just go. The vote survives one folder that has gone back, and backups are often put back on several hosts. Excusing a new `ctime` by a new mode or owner would excuse a restore that
is followed by `chown`.

**Cost.** One rename for each commit, with no sync. It takes 22 µs on ext4, and is a round trip on NFS. A job of some 1,500 commits took 3.0 to 3.6 s with it, and 3.0 to 3.7 s without, in three runs each on a busy machine.

**With no times of birth**, as on NFS 3, the false alarm at first stayed. The file's handle now stands in: it holds the inode's generation, so no later file has it. That was tried on ext4 with inodes of 128 bytes, and not on NFS.
FUSE may number its files anew at each mount, so a copy could get its original's handle. With neither, nothing that can be read tells `chmod` from a restore, and the job waits. So it does until the first launch after an upgrade.

**Hard links** have [an entry of their own](H-a-backup-by-hard-links-cost-a-running-job-its-votes.md).

**Tests.** The three in `crates/agent/src/store/write_count.rs`. They set the ledger's times as a power cut under `lazytime` leaves them; no real one was made.
