# A bad sector in one slot lost the ledger

**Found by** a model that wrote none of the code, failing reads through FUSE and flipping a bit under btrfs.

**How it showed.** With EIO from one of a ledger's two slots, on one machine of three, every launch ended with 1 or 2.

**Cause.** Both slots were read in one call. The two copies in `sources` were too.

**Fix.** Each is read by itself. The slot that is left may be one write behind, so the folder counts as a copy until it has caught up. A copy's ledger is
replaced, not written in place, which leaves the bad sector behind. If no slot can be read, the job exits with 75. So it does [if too few other folders are sound](L5-an-unread-slot-undid-a-reported-commit.md).

**Cost.** Two more syncs for each of a copied folder's first writes.

**Test.** `one_slot_of_a_ledger_is_enough`, in `crates/agent/src/simulation/disk_faults.rs`.
