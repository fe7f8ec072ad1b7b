# A large build that kept going back made commits again

**Found by** `benchmarks/lost_hosts.py`, with two racks lost before the first parity.

**How it showed.** After the second loss, the build made eleven commits in a row. The last stayed until the end, and the fullest disk had 116 bytes a term in place of 73.

**Cause.** A job that keeps losing its saves makes every cut outlast a machine, until it has regained the lost round. With parity that means covers. But a build counted as large only while it stood at a save,
and this one had gone back to its commit.

**Fix.** A job that has used parity in this launch stays large. So a later build of a served job has parity from its start too.

**What failed.** The next run lost the leader, and showed the same: a new leader inherits only the fields that it is told to.

**Test.** `so_does_one_that_keeps_going_back_to_its_commit`, in `crates/protocol/src/simulation/parity.rs`.
