# An upgrade on a full disk needs two launches

**Found by** a model that wrote none of the code, trying the first list's scripts on the last commit.

**How it showed.** 94b79f1 had filled a disk with its cuts. This release's first launch exited with 75, and the second finished. Under 94b79f1 every launch fails there.

**Cause.** A launch makes `ledger-writes-N` before it frees garbage. It frees that as it ends.

**Fix.** An agent that finds its disk full frees the garbage first.

**Test.** `a_launch_frees_garbage_before_it_adds_the_files_that_an_old_folder_lacks`, in `crates/cli/tests/end_to_end/faults/disks.rs`. It mimics such a folder.
