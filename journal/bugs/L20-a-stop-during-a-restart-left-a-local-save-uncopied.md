# A stop during a restart left a local save uncopied

## Who found it

A model that wrote none of the code, testing storage.

## How it showed

SIGTERM came while an attempt started from a local save. The job exited at once, with that work on one disk each.

## The cause

The leader stopped at once unless ranks were running.

## The fix

If any machine has a local save beyond the commit, the attempt starts, and commits before it stops. Between attempts, the leader waits half
of a stop's patience for its machines.

## What did not work

At first any attempt could start for the stop. Another model killed a launcher just before the signal, and the take-over dropped the save of
round 122 to commit round 67. An attempt that would not adopt the save now stops first. So does one that would adopt an older save than the newest, which
`a_stop_does_not_go_back_to_an_older_local_save` shows.

## What it cost

Such a stop takes as long as a restart and the copying.

## Tests

`a_stop_during_a_restart_commits_the_local_save` and `a_stop_keeps_the_local_save_for_a_machine_that_is_away` in `crates/protocol/src/simulation/local_saves.rs`.
