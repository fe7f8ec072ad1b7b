# A backup by hard links cost a running job its votes

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** After `cp -al`, the job's own folders passed for copies, and its next launch waited for every host.

**Cause.** The job went on writing the ledger that it now shared with the backup.

**Fix.** An agent that finds its ledger or a mark linked makes new ones, within a second. It empties the shared count, which would otherwise vouch for the backup if its files were moved back.

**No fix exists** for a stopped job: its folder equals one that was emptied and linked back from an old backup. Nor is there one for `chmod` where files have neither births nor handles, since a restore and a `chmod` leave the same times.

**Test.** `a_backup_of_a_running_job_by_hard_links_makes_only_itself_a_copy`, in `crates/store/src/write_count.rs`.
