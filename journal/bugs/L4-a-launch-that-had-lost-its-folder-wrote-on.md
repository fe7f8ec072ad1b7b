# A launch that had lost its folder wrote on

**Found by** the model that wrote the lease, which listed the second case as a limit, and by models that wrote none of the code.

**How it showed.**

- A script began with `rm -rf state` while an earlier launch still ran. That one wrote its ledger and index over the new job's.
- Without `flock`, a launch was frozen for 10 s and another took its folder. In the second after waking it undid the other's commits.

**Cause.** Every write went by path, and the lease was looked at once a second.

**Fix.** An agent writes through a fence (`crates/agent/src/lock/fence.rs`). Before a change, and before it reports any result, it checks that its path still leads to the
folder that it holds open, and that its claim is there. A process can be suspended just after a check, so each kind of change is also harmless if it lands late. Drafts bear
their launch's name, and a successor removes them, so a late rename fails. A successor puts a new file in place of the ledger, so a late write goes to the old one. Data and index are only
appended to. On a local disk the folder itself is locked too, so purging `lock` lets nobody in.

**Weighed and dropped.** A successor could move all files into a new folder. That takes several steps, each of which a crash can interrupt, and file systems that go by path, such as
SMB, would not fence it.

**Cost.** Two `stat` calls and an `open` for each check, about six checks a commit. On NFS each `open` is a round trip. A launch on a network disk copies 8 KiB and syncs twice more.

**A later repair.** An heir still removed the files of an inherited folder by name. If it was suspended for a whole lease between a check and one `unlink`, a file of the next launch
went. It now moves each file into a bin first, a folder that bears its launch's name and is made before the check. A successor removes the bin with the drafts, so a late move fails. That costs three more calls a file, once, and room for one folder
(`an_heir_that_was_about_to_remove_a_file_cannot_once_its_folder_is_taken`).

**Limit.** No real NFS or Lustre was tried.

**Tests.** `a_launch_whose_folder_was_deleted_leaves_the_next_one_alone` and `a_second_launch_is_kept_out_though_the_lock_files_are_purged`, in
`crates/cli/tests/end_to_end/platform/locks.rs`, and `changes_that_were_under_way_do_not_reach_a_successor` in `fence.rs`.
