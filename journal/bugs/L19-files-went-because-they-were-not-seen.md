# Files were deleted or replaced because they were not seen

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

One wrong bit in one read of the index got the data files shortened. A launch on a full disk with its index away deleted all data. A few
empty listings made a job start anew over its commit.

## The cause

`sweep` took a bad frame for the end of the index, and no index for an empty one. A file was absent if one listing lacked it.

## The fix

- A file is absent only if both its name and the listing say so. Before the first ledger is written, the store looks once more.
- `sweep` goes only by an index that was read to its end, or to a frame that the file ends within. After a survey it also keeps all that the
  survey has checked.
- With no index and no survey, it frees only a folder with no commit, or the first fetch of one that has no vote.
- A ledger or the name of a local save that seems damaged is read again. One bad read of the newer slot would have passed for a torn write.

## What did not work

The first form of the property passed with the old `sweep`. Each call's number was also its seed, so the runs differed, and some calls never
had their turn. Two wrong guesses came first: that the next commit had put the deleted files back, and that a power cut had undone their
removal. Both can happen, so a launch is also killed just after the false answer.

## What it cost

A few more calls at a launch. After a power cut that has garbled the end of an index, its garbage stays until the next seal.

## Tests

`crates/protocol/src/simulation/glitches.rs` makes each disk call of a launch fail or lie, once, and then holds a sound launch against the
last reported commit. `a_sweep_keeps_what_an_index_that_is_away_or_garbled_may_name` is in `crates/store/src/tests.rs`.
