# An old disk error ended the job

**Found by** a model that wrote none of the code, running the main job under faults.

**How it showed.** One disk of three was full for 2 s. Another launcher was restarted 20 s or 200 s later, and all hosts exited with 75 and "No space left on device", though every disk was 85% free.
Five hosts stopped likewise when three disks were full by turns.

**Cause.** A failed disk was looked at only after ten timeouts, so that a flapping one would not cost a move each time. That one wait served two questions: whether the disk works, and whether its host is worth taking back.
The leader ended the job on the error that it last heard.

**Fix.** The agent looks every second, and reports what it finds. The leader does not end the job for a disk while any failed one works again. Such an agent starts afresh as soon as the job waits for machines, and otherwise after its probation, as before.

A disk may pass every look and fail every commit, and two such hosts could then take turns for ever. So an error stands for 1 s whatever a look finds, and twice as long with each failure that no commit has followed.

**Numbers.** Both runs now go on. With disks full by turns, on three and five hosts and with the first among them, the longest gap was 1.6 to 2.6 s. Most of that is the three beats after which a leader says that it waits.

**Cost.** One block is written and synced each second on a failed disk.

**Options that were not built.**

- *The leader asks for a look.* That needs serials on both sides, and a deadline for a look that hangs.
- *The host returns as soon as its disk works.* A disk at the edge of full would then cost two moves every few seconds.

**What remains.** An error that has just come ends a job that needs the host, even if the disk would have room a second later.

**Tests.** `a_disk_that_was_full_is_looked_at_again_when_the_job_needs_its_host` failed without the fix. In the simulation, `disks_that_were_full_are_tried_again_before_the_job_ends_for_them` catches `TrustOldDiskError`.
