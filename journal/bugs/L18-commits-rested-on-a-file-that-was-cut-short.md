# Commits rested on a file that had been cut short

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

After `truncate`, five more checkpoints returned, and SIGTERM gave 75. None could be resumed.

## The cause

The check before a record compared names, and no lengths.

## The fix

Each file knows how far it was written, and where its last byte lay that was not 0. A file that is shorter, or has a 0 there, is damaged.
The job then goes on from the other copy.

With one copy, [the ranks save those bytes again](L18-ranks-were-ended-though-they-held-what-the-only-copy-had-lost.md).

## What did not work

Lengths alone are not enough: the next write goes to its old offset, and makes the file as long as it should be.

At first a new file had no such byte until its first look. A model that wrote none of the code emptied one while it was being written, and lost an answered step. The label's first byte now serves from the start.

**Left open, and [fixed later](L18-a-write-hid-that-a-file-was-cut-short.md).** A cut that spares all bytes up to the last look, and is followed by a write before the next, leaves a hole that nothing notices. Seeing it takes a `stat` or a read beside every write, and on NFS a `stat` flushes the file. That was not tried.

## What it cost

A `stat` for each file at each commit, and two small reads for each that has grown. A small synthetic job under `--commit-every 1` at
P = 8 took 2.16 to 2.44 s in three runs, against 2.04 to 2.20 s, which is 8% more. `ising-10m` at the default pace did not change.

## Tests

`no_commit_rests_on_a_file_that_was_cut_short` in `crates/cli/tests/end_to_end/faults/cleaners.rs`, and
`a_file_that_was_cut_short_is_noticed_though_it_has_grown_again` in `crates/store/src/tests.rs`.
