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
- A deleted file is copied while its writers wait, and the store goes on with the copy. What a rank still writes to its plot in the old file is carried over. The old file is then closed, which frees
  its room for the next. If a copy does not fit, the agent says so, and waits for room as long as for a disk that hangs.
- The files stay open from one attempt until the next has its own, and from one life of an agent to the next.
- If its claim has gone with the rest, it takes the folder anew, even as it ends, and fills that unless it has another launch's ledger or index. A folder that is itself removed stays lost.
- A missing claim means a successor only if there is another claim, or another ledger.

## What did not work

The first fix restarted the job at the first file that its look found missing. That closed the others, and another model lost a commit by deleting them one by one during a long step.

The second made a stand-in copy, went on writing the old file, and restarted at the next commit. That doubled the room, cost a stop its commit, and still lost files that were deleted within the restart. On a
full disk it rewrote whatever had the stand-in's name, which could be a backup's hard link. Stand-ins are gone.

A model that tested cleaners then lost commits in three more ways: by emptying all hosts, so that one's restart closed the others' files; by a stop just after the deletion; and by sparing `lock`,
which made the cleaner pass for another launch. Another spared the count of the ledger's writes, which passed for a user's file, or the ledger, which passed for a successor's after a promise had failed to reach it.

Making the claim again was rejected, since a successor may have removed it. So was punching holes during a copy, which would destroy a
backup made of hard links.

## What it cost

A few `stat` calls a second.

## Tests

The tests in `crates/cli/tests/end_to_end/faults/cleaners.rs`.
