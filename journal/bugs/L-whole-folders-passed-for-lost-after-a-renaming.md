# Whole folders passed for lost after a renaming

**Found by** a model that wrote none of the code, testing moves and changed host lists.

**How it showed.** The launch exited with 1 and advised `--accept-loss`, which in the second case went back to the start.

1. A job on one host was launched on a list in which that host was second. The other never came. The old command then found its folder as `machine-1`.
2. Two hosts came back from a reboot with each other's addresses.

**Cause.** In the first case, a folder with a number beyond the list was taken for a leftover of a larger launch. In the second, each folder bore the name of another listed host, so it was taken for that host's, on a shared disk.

**Fix.** A folder counts whatever its number, if that lies beyond the list of its own record: only a rename gives it one. And on a local disk, a host that has no folder takes the only one there unless it is in use.
Hosts that do share that disk [take turns](H-hosts-raced-to-rename-a-folder.md), and the folder's owner gets a second to take it first.

**What failed.** At first it seemed all one which host took a shared folder. In the independent check's trial `folders-26137-0`, a wiped host took the only survivor's, and the error then named the
survivor as lost. Waiting within the turn did not help, since the owner needs one too. An owner that starts over a second later can still be named so; no data is lost by it.

**Cost.** A second at such a launch. On a network disk of its own, a host that has another's name must still have its folder renamed by hand.

**Tests.** `a_folder_that_a_longer_list_has_renamed_still_counts_in_the_old_one`, in `crates/agent/src/simulation/votes.rs`, and `hosts_that_have_exchanged_their_names_keep_their_folders`, in `crates/cli/tests/end_to_end/platform/leftovers.rs`.
