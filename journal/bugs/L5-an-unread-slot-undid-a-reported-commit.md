# A slot of the ledger that could not be read undid a reported commit

**Found by** a model that wrote none of the code, testing failed reads.

**How it showed.** A job on one host had answered five steps when its power was cut. At the next launch, reads of one slot of `ledger` gave `EIO` for half a second. The job resumed with four steps, for good,
and warned that its folder had been copied.

**Cause.** [The fix for a bad sector](L5-a-bad-sector-in-one-slot-lost-the-ledger.md) took the other slot, which a power cut can leave one write behind, and let the folder count as a copy. With every machine present,
copies are enough to go on. The first write then replaced the slot that had not been read.

**Fix.** A machine reports that a slot was not read. The job goes on only if half of its folders are sound, since one of those has every reported commit. Otherwise it exits with 75 before any write, also under `--accept-loss`.
Like a spare, the folder has no vote until it has caught up, also under `--take-over`. No stored format changes.

**Cost.** A lasting bad sector in a lone host's ledger stops each launch, until the user replaces the file with a copy by `dd bs=4096 conv=noerror,sync`, as the message says. That may undo the last commit.

**First attempt.** The folder still counted as a copy on its disk. Where sound folders stand in, the promise replaces the ledger before their record is adopted. If the launch died just then and those folders were lost,
the job went on from the older slot. `what_is_left_of_such_a_ledger_has_no_vote_until_it_has_caught_up` fails on that attempt.

**Tests.** In `crates/agent/src/simulation/disk_faults.rs`, on one to three machines: `a_slot_that_cannot_be_read_undoes_no_commit`, `unread_slots_stop_a_launch_unless_half_of_the_folders_are_sound` and
`nor_does_a_take_over_trust_one`. All fail without the fix. The tester's script lost the step before the fix, and kept it in both runs after it.
