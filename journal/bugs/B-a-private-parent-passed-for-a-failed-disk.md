# A folder below a private one passed for a failed disk

**Found by** a model that wrote none of the code, testing as an ordinary user.

**How it showed.** The working folder lay below one that the user could not search, as after `sudo -u`. With a relative `--dir`, every launch
ended with 75 and "the disk has failed". 94b79f1 ran there.

**Cause.** The sync of a state folder's parents, which came with the fixes of L3, began with `canonicalize`. That needs every folder from the root down.

**Fix.** Where that is denied, the parents are those of the path as it was given, up to the working folder. The same loop took a failed `stat` of a
parent for the edge of the file system, and left the rest unsynced. That is now an error. It was seen only in the code, and has no test.

**Cost.** None. In that one case, names above the working folder are not synced; hashferry made none of them.

**Test.** `a_working_folder_below_one_that_may_not_be_searched_takes_commits`, in `crates/cli/tests/end_to_end/launchers.rs`.
