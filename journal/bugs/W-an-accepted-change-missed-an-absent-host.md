# An accepted change missed a host that was away

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** Three hosts of four got a new input, and took over with `--accept-changes`. The fourth came back with its old input and the same command. The job mixed both, with status 0.

**Cause.** The option also says that hosts may differ. A change on only some hosts was known by their records, and the three had replaced theirs by then.

**Fix.** A record keeps the last 128 digests that changes have replaced. A host that has one of those is refused under any option, and so is a spare.
A host that has gone back to an earlier file does not count that digest, or hosts with shards could not undo a change.

**What failed.** At first it took two hosts that differed. A model that tested the fix brought back the only host whose rank imports a module. Such a digest is now refused by itself. Another model lost that host in the very launch that accepted the change, and the option let in the heir's old copy. An heir now holds its files against the replaced digests in the rank's cuts.
That [barred spares after a change was undone](H-an-undone-change-barred-new-hosts.md), and [missed a host with an old record](W-an-old-record-outweighed-the-commit.md).

**Cost.** Up to 1 KiB in `sources` and in each report, after changes.

**Tests.** `no_option_covers_changes_that_a_host_has_missed` and `hosts_with_shards_may_go_back_to_earlier_ones`, in `crates/cli/tests/end_to_end/moved_inputs.rs`.
