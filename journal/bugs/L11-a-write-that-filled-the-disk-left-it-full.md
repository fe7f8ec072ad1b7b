# A `write` that filled the disk left it full

## Who found it

A model that wrote none of the code, testing the client libraries.

## How it showed

`np.save` filled the disk. The status was 1, and hidden drafts kept the next launch from opening its folder.

## The cause

Any error of the step was the solver's, and only the next `write` removed drafts.

## The fix

After a failed step, the rank tries a write of its own among the drafts, since numpy's error does not say why. If the disk is full, it
removes the drafts and the job exits with 75. The mark goes first, so a rank that then finds room does not blame the solver.

## What did not work

That write alone missed h5py, which gives the room back before it raises, as another model found. So an error that names a full disk counts
too, in Rust and in Python.

## What it cost

Nothing.

## Tests

`a_write_that_fills_the_disk_can_be_resumed_and_leaves_room` in `crates/cli/tests/end_to_end/faults/small_disks.rs`.
