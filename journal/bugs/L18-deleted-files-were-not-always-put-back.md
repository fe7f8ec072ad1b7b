# Deleted files were not always put back

## Who found it

A model that wrote none of the code, testing storage.

## How it showed

Data files that were deleted under an idle job were lost at the next kill. A deleted ledger ended the job with 1, and cost every commit. On
a tight disk, putting files back failed halfway, and the rest were closed.

## The cause

The agent looked only at a commit, only at the index and the data, and kept every old file open until it had copied all.

## The fix

- It looks once a second too, and writes the ledger, the recap and the names of saves again from memory.
- It frees each old file once its copy is synced, unless that file has another name. If a copy does not fit, it says so, and waits for room as
  long as for a disk that hangs.
- If its claim has gone with the rest, it starts afresh with the files open, takes the folder anew, and fills that unless it has a ledger or an
  index. A folder that is itself removed stays lost.

## What did not work

The first fix restarted the job at the first file that its look found missing. That closed the others, and another model lost a commit by
deleting them one by one during a long step. The look now only makes copies, and the restart comes at the next commit. A file that is
deleted within a restart is still lost to that copy.

On a full disk, that copy was then removed to make room for a newer one, which did not fit either, and a model lost a commit so. The copy
is now brought up to date where it lies.

Making the claim again was rejected, since a successor may have removed it. So was punching holes during a copy, which would destroy a
backup made of hard links.

## What it cost

A few `stat` calls a second.

## Tests

The tests in `crates/cli/tests/end_to_end/faults/cleaners.rs`.
