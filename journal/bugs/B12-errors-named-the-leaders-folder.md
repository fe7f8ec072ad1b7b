# Errors named the leader's folder on other hosts

**Found by** a model that wrote none of the code, giving each host its own `--dir`.

**How it showed.** The error for lost folders sent the user to the leader's path on the hosts that had lost theirs. The notices of a hung disk and of a small one did the same.

**Cause.** The leader built each path from its own setting.

**Fix.** Reports already carry each folder's path for the votes, and these messages now use that. It costs nothing.

**Test.** `lost_folders_are_named_by_their_own_hosts_paths`, in `crates/cli/tests/end_to_end/cluster.rs`.
