# A change that was undone barred every new host

**Found by** a model that wrote none of the code. [Refusing an heir's old file](W-an-accepted-change-missed-an-absent-host.md) had caused it.

**How it showed.** A script was changed and changed back, on all hosts and with `--accept-changes`. From then on, every spare and added host ended with 2, under any option. So did a take-over that went back to the earlier file.

**Cause.** A rank's cuts listed all digests that changes had replaced, also those of files that had been put back. And nothing told a deliberate return from an heir that had missed the change.

**Fix.** The cuts leave out what the machine has again, as its reports already did. A machine whose own record has the commit's file, and which has been given the earlier one, has made a change like any other.

**Cost.** A host with no record of the file still cannot tell the two apart. So a return must be committed before a spare joins, or before a rank moves to a host that has never had the file.

**Tests.** `a_change_that_was_undone_bars_no_spare` and `a_change_can_be_undone_in_a_take_over`, in `crates/cli/tests/end_to_end/moved_inputs.rs`, fail without the fix.
