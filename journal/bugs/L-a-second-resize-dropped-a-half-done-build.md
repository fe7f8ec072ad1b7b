# A second resize dropped a half-done build

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

A served job was resized from 1 process to 2, which made it build again. That build was stopped, or refused for memory, with `count saved at round 102`. A resize to 3 then went on from the commit at 1 process, and said nothing of the work that it dropped.

## The cause

Such a build's cuts stand beside the old commit until it is known to fit. The survey looked only at saves of the commit's P and of the launch's.

## The fix

An engine's ranks inherit from a save at a third, smaller P, as they do from a local save. It stays until their first cut has settled. Whenever a resize passes over a save, the log names it.

To take every such save would have been a new loss. If the first resize was to fewer processes, the commit may hold a half-done build that it could not use, and that a launch on more than either can.
Only the ranks could tell whether it does, so the leader takes the one that has run for more rounds (`follows_resize` in `leader/survey.rs`).

## What is left

If that commit's build was finished, its rounds still count, and the younger build is dropped. `known_issue_a_resize_beyond_the_first_size_*` shows that. A cut would have to say whether it is of a half-done build.

## What it cost

The survey reads the save as well as the commit, and the save's ranks go to the hosts of the first ranks. Once the build has been taken over, its first cut replaces the old commit, so the job cannot go back to the first size.

## The tests

`simulation/second_resizes.rs` crosses it with power cuts, lost disks, longer lists and shared storage in 120 schedules, and `dropping_the_first_resize_is_caught` switches it off.
On real processes, `faults/relaunches.rs` has `a_second_resize_goes_on_with_the_build_of_the_first`.
