# A repeated `mkdir` left a `write` undone

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

A file server answered a `mkdir` that was sent twice with `EEXIST`. The job ended with 0, and the path held an earlier result.

## The cause

The rank whose `mkdir` succeeds renames the drafts. None had, and nothing checked.

## The fix

That rank marks the drafts' folder at once, and every rank looks for the mark before it writes. A listing of the drafts counts only if
it shows the mark. An operator's files have the same check.

## What it cost

A `stat` for each rank. Such a job exits with 75.

## Tests

`a_write_fails_if_no_rank_was_told_that_it_made_the_drafts` in `crates/cli/tests/end_to_end/platform/network_disks.rs`.
