# A new leader dropped the local save of unequal hosts

**Found by** a model that wrote none of the code, testing placement.

**How it showed.** After a power cut, a job on hosts of different sizes went back to its last commit. Its ranks then ended up just where their saves had been.

**Cause.** A new leader begins with equal shares. That attempt dropped the save before it failed for memory.

**Fix.** The survey already says who holds each rank's save. If that layout leaves the ranks no less memory, the leader starts again with it, before any folder has changed. Storing the layout with the save would have needed a new format, and gone stale with a new order of the hosts.

**Cost.** The ranks start, and the folders are surveyed, once more.

**Tests.** `so_it_does_if_the_ranks_go_by_free_memory_which_a_new_leader_does_not_know`, in `crates/protocol/src/simulation/local_saves.rs`.
