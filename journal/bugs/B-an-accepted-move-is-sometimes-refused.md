# A launch after a library has moved is sometimes refused

**Open.** No fix was tried.

**Found by** a model, running the tests of moved inputs on busy cores.

**How it shows.** After a take-over, every host gets a changed library at a new path. The launch with `--accept-changes`, or the one after it, exits with 2: "own.so differs between" two hosts that have the same file.
With eight copies of the test on four cores, 6 runs of 32 failed.

**Cause.** Not shown. A guess is that the leader compares a host's `EarlierCode` digest before it has heard from another that a change has replaced it.

**Test.** `an_accepted_move_to_another_folder_is_not_held_against_an_heirs_record` in `crates/cli/tests/end_to_end/moved_inputs.rs` shows it now and then. It is an ordinary test.
