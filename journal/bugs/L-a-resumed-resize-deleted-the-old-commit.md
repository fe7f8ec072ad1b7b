# A resumed resize deleted a file of the old commit

**Found by** a model that wrote none of the code, running random histories of stops and resizes.

**How it showed.** A resized job on shared storage was stopped twice while it was counted. The next launch exited with 1, since a data file of the old commit was gone.

**Cause.** A fetched rank of the old commit shared a file with a provisional cut. The two commits were surveyed apart, and each opened that file for itself. The store knew only one of the two, and deleted the file
when that had no references left. A spare copy had hidden this, until [those were dropped early](H5-fewer-hosts-filled-the-disk.md). `94b79f1` passes the script.

**Fix.** The second survey takes the first one's open files. Besides, a store never deletes a file that its old or newest commit names, whatever the count of references. No other place opens a segment that a store then keeps.

**Cost.** One more pass over the extents in each tidy-up.

**Test.** `a_file_that_the_old_commit_shares_with_a_provisional_one_outlives_that`, in `crates/agent/src/store/tests.rs`.
