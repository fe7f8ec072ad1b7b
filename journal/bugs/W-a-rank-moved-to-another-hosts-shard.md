# A rank moved to another host's shard

**Found by** the model that made hosts compare their inputs, as a limit.

**How it showed.** Hosts held different files under one name, as `--accept-changes` allows. With the list in another order or of another length, or after a take-over by hosts whose shards
were equal, a rank went on from its commit with another host's file. The status was 0.

**Cause.** Hosts compare only the files of those that are there, and nothing recorded which ranks had read which.

**Fix.** The leader tells the members when ranks have read inputs that differ. Each then syncs its place in the file `shards` before the next commit record. A host that has the file refuses a take-over with 75, and other
ranks than its own with 2. `--accept-changes` lets the second through with a notice, for files that were dealt out anew. A resize on the same list goes on.

**Cost.** One small file, synced once. A job whose inputs are equal has none, whatever option it was given.

**Tests.** `no_rank_moves_to_another_hosts_shard` and `ranks_move_freely_between_equal_inputs_though_a_change_was_once_accepted`, in `crates/cli/tests/end_to_end/shards.rs`.
