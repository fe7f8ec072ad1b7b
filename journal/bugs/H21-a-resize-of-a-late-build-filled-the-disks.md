# A resize of a late build filled the disks

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A build with parity was stopped past halfway, and resized on the same four disks of `plan`'s size. One disk after another filled, and the job exited with 75.

**Cause.** The first cut at the new size is a commit with both copies, and lies beside the old save. The survey held only the fetched ranks against the disk.

**Fix.** The function that gives a member's need of disk for a save now adds that commit, going by the save's own size. The launch is refused with 3, and names the host and the bytes.

**Cost.** A build whose pruning has begun starts again at a resize, and is held to the same figure, since the leader cannot tell. There `--accept-loss` gives up nothing more.

**Test.** `a_resize_is_refused_if_a_disk_has_no_room_for_both_copies_of_the_save`, in the simulation.
