# A host's old record of a file outweighed the commit's

**Ended:** hosts have no records of their own. Each is held against [the one list](../a-job-is-a-list.md) in the commit. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing changed inputs through restores and take-overs.

**How it showed.** A file that only one host's rank used went from A to B with `--accept-changes`, and commits followed. That host was put back from a backup, files and folder. A plain launch caught it up and went on with A,
with status 0. So did a host that had once been the rank's heir, had missed the change, and took the rank again.

**Cause.** A machine took from a rank's [annex](W-the-record-of-an-input-stayed-with-its-host.md) only the files of which it had no record.

**Fix.** It now also holds the files that it has on record against any annex that it has not seen. One that a change has replaced is refused under any option. Any other difference needs `--accept-changes`,
unless this machine has itself accepted the change since the commit, or it is code in which the hosts may differ.
Code at another path than the annex's is refused only if the annex lists it as replaced, and the option covers that.

**What failed.** At first, a record of code at another path gave way to the annex. That [let an old checkout back in](W-an-old-checkout-replaced-a-newer-record.md), and was undone.

**Still open.** A machine that once loaded a module from an old checkout can be launched with that again, if the machine from which it gets the rank has loaded only the new one. Neither record says which is the newer.
An annex would have to mark what its attempt has loaded, which changes its format. `test_so_it_is_if_that_machine_has_loaded_only_the_new_one`, in `python/tests/test_old_checkouts.py`, is the expected failure.

**Weighed and dropped.** Putting the annex's digest into the record would, under the option, mark another host's shard or build as replaced, and bar that host for good. The list of replaced digests alone is not enough,
since an heir does not pass it on.

**Cost.** If an earlier launch has undone a change and made no commit, a take-over is refused until the commit's file is put back. Files that are too large to hash go by their sizes here.

**Tests.** `an_old_record_of_an_input_does_not_outweigh_the_commit` and `nor_does_one_of_a_library`, in `crates/cli/tests/end_to_end/moved_inputs.rs`, fail without the fix.
`ranks_of_different_programs_may_come_together_on_one_machine` guards against a false refusal.
