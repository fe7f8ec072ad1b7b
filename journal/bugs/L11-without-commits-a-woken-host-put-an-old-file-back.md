# Without commits, a woken host put an old file back

## Who found it

A model that wrote none of the code, testing the client libraries.

## How it showed

Under `--no-commit`, the host with all ranks froze, and a spare finished the job. The host woke, and replaced step 99's file by step 3's.

## The cause

The commit within `write` was its only fence. Barriers stop a stale rank only if the job has ranks on another host.

## The fix

Without commits, rank 0 asks for a roll call in that place. The leader passes it to all members, and each answers only while it is in
that attempt. An operator's files go the same way.

## What did not work

An empty commit was rejected, since a take-over would look for it on disks that store nothing.

## What it cost

Two round trips to the leader for each `write` under `--no-commit`, and a new version of the ranks' protocol.

## Tests

`nor_does_one_that_has_all_ranks_and_makes_no_commits` in `crates/cli/tests/end_to_end/written_files.rs`.
