# Folders that were put back in place kept their votes

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** Three folders of four were put back with `rsync -r --inplace --delete`, and the fourth host was away. A plain launch resumed from round 50, where 600 had been reported, without a word.

**Cause.** That restore leaves the empty file `origin` alone, writes the ledger as an agent would, and removes the newer `ledger-writes-N`. It does make the older one anew, so that the birth in it is wrong.
But [that file's births](H-sound-folders-passed-for-copies.md) were only asked to clear a folder, never to show a copy.

**Fix.** A folder is a copy if that file is whole, names the folder's own birth, and has another birth than it says. If the folder's birth differs too, nothing follows: another mount may give handles where the writer had times.
A restore into a new folder changes `origin` anyway.

**Cost.** One more small read when a ledger is opened.

**Left.** A backup of an earlier release has no such file, and some file systems have neither births nor handles. That restore then leaves no trace, like [a snapshot](L6-a-disk-that-goes-back-votes.md).

**Tests.** In `crates/agent/src/store/write_count.rs`: `a_folder_that_was_put_back_is_one_whatever_was_done_to_its_times`, and for what must stay sound, `nor_is_one_whose_count_is_lost_or_torn` and `nor_is_one_whose_births_are_read_in_another_way`.
The simulator's disk has no births, so these use a real one.
