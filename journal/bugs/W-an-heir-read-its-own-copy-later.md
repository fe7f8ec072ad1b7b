# A moved rank read its heir's other copy of an input

**Ended:** hosts have no records of their own. Each is held against [the one list](../a-job-is-a-list.md) in the commit. What follows is how it stood before.

**Found by** the model that tried to let [old outputs](W-the-record-of-an-input-stayed-with-its-host.md) pass a take-over.

**How it showed.** A wrapper gave a rank a file, which the rank had not yet read when its host was lost. The heir had another file of that name, the rank read it, and the job ended with 0.

**Cause.** A file that was known to be unread was not compared, in case it was an old output.

**Fix.** It is compared like any other, unless the job has written the heir's. Refusing only at the first reading was weighed: that misses a mapped file and a reading after the last commit, and needs a new field in the record.

**What failed.** A model that tested this gave three hosts one working folder. A rank's own result, written over an old one after the last commit, stopped the next take-over.
An unread file now passes if it has the annex's inode number and a later time. `test_a_ranks_own_result_in_a_shared_folder_stops_no_take_over`, in `python/tests/test_old_checkouts.py`, fails without that.

That rule had a hole. Hosts that were made from one image share the numbers of inodes, so an heir's copy that was edited in place passed too. On a file system that only one kernel can mount,
the other machine must now also have this host's name, or have seen the same device in the same boot. The annex carries digests of both in place of the device's number, which nothing else reads, so its format stays.
At first only the boot and the device counted. A model that tested that found that a reboot then made a rank's own result stop a take-over.
`so_it_is_if_hosts_from_one_image_number_their_files_alike`, in `crates/cli/tests/end_to_end/moved_inputs.rs`, gives each host its own tmpfs and name, and fails without the rule. A unit test in
`crates/agent/src/sources/content.rs` covers the reboot. After such a rewrite, `--accept-changes` is now needed by an heir that itself exports the shared folder, and by containers with different names after a reboot.

**Still open.** The edited copy passes if the two hosts have one name too: `known_issue_it_passes_if_they_have_one_name_too`. They then look like one host that has rebooted.

**Cost.** Old outputs that differ between the two hosts now stop a take-over even if nobody has read them, which widens that open bug. Removing the heir's, or `--accept-changes`, carries on.

**Test.** `so_it_is_if_the_first_host_is_known_not_to_have_read_its_own`, in `crates/cli/tests/end_to_end/moved_inputs.rs`, fails without the fix.

**Also open.** An output that is renamed over the old one has another inode, so it is still refused when its rank moves. A model that had not written the fix found that on three hosts with one working folder.
