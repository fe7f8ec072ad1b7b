# A full disk stayed full of the job's own garbage

**Found by** models that wrote none of the code, on small file systems.

**How it showed.** Uncommitted cuts, or a resize, filled the disk. Every later launch exited with 75 at once, though most of the disk was garbage.

**Cause.** Garbage went only after `sources` and a new index had been written.

**Fix.** Once an attempt has adopted its commit, and before it needs room, it removes the data files that the stored index does not name, and cuts the unnamed ends off the others. That takes no room. No machine
votes for a cut before its index has it, so no commit is touched. An agent that has met a full disk does the same as it ends. Nothing goes if the index cannot be read, and a file with a second hard
link keeps its end, which may be part of another folder's commit.

**What failed.** At first a launch that had no room for its claim swept the folder without one, after 3 s of silence. A model that tested the fix paused a running launch for that
long, and the other deleted its cut in flight. Now only the holder of a folder sweeps it. That left a launch which was killed on a disk too full for an empty file unable to resume. Its successor now renames the void claim
to its own, which takes no room, and then sweeps as the holder.

**Cost.** One more reading of the index in each attempt.

**Tests.** `a_launch_that_was_killed_with_no_room_for_an_empty_file_frees_its_garbage`, in `crates/cli/tests/end_to_end/faults/disks.rs`, and `what_no_index_names_is_freed_before_an_attempt_writes`, in `crates/agent/src/store/tests.rs`.
