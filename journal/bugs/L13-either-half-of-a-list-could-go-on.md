# Either half of a list of hosts could go on

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

Of four hosts with their own disks, two were launched alone and answered a step. The other two were then launched alone, lacked the step,
and ended with 0.

## The cause

If all listed hosts were there, the other folders counted as gone, and half of the folders were enough.

## The fix

Folders that a shorter list cannot see count as away. Such a launch needs a majority of them, or `--accept-loss`. It does not wait, since no listed host could help.

## What did not work

The first fix asked for the quorum of a take-over at a launch. That refused two hosts of three after the third had been drained.

Each half can still go on beside as many empty hosts. Its folders then equal those of a job that has lost the other half for good, which
must resume. The log warns of that, and of a bare majority on a shorter list, which trusts that no folder has gone back.

## What it cost

Half of a list now needs that option. On shared storage nothing changes.

## Tests

`machines_that_are_left_off_the_list_count_as_away` in `crates/protocol/src/simulation/votes.rs`.
