# An upgrade on a full disk needs two launches

**Open.** No fix was built, and there is no test, since it takes a binary of 94b79f1.

**Found by** a model that wrote none of the code, trying the first list's scripts on the last commit.

**How it showed.** 94b79f1 had filled a disk with its cuts. This release's first launch exited with 75, and the second finished. Under 94b79f1 every launch fails there.

**Cause.** A launch makes `ledger-writes-N` before it frees garbage. It frees that as it ends.
