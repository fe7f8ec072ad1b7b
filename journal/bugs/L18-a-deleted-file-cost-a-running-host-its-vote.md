# A deleted file cost a running host its vote

## Who found it

Two models that wrote none of the code, testing storage and placement.

## How it showed

With two hosts of three left, one deleted file ended the job with 75, though no launcher had ended.

## The cause

An agent that starts afresh forgot that it had watched its folder.

## The fix

The process keeps what its ledger last said. The folder stays watched if the ledger that it reads is of that run, and no older.

## What it cost

Nothing.

## Tests

`a_deleted_file_costs_a_running_machine_no_vote` in `crates/cli/tests/end_to_end/faults/cleaners.rs`.
