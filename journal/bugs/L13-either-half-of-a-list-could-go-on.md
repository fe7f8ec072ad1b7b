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

Each half could still go on beside as many empty hosts. That was [ended later](L13-both-halves-of-a-list-went-on.md), though no fix seemed to exist. Take two histories after one stop. In the first, host 0 loses its disk. In the second, host 0 goes on beside an empty host
while host 1 is off. Host 1's folder has the same bytes in both, and an empty host knows nothing. So any rule treats the two launches alike, and the first must resume.
The test `a_half_that_was_left_behind_equals_one_whose_other_half_is_lost` compares them. Asking for a majority would end the job of two hosts at its first wiped disk.

The log warns of that, and of a bare majority on a shorter list, which trusts that no folder has gone back.

## What it cost

Half of a list now needs that option. On shared storage nothing changes, unless half of the folders are gone.

## Tests

`machines_that_are_left_off_the_list_count_as_away` in `crates/protocol/src/simulation/votes.rs`.
