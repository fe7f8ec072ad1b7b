# `--json` dropped a result that was no text

## Who found it

A model that wrote none of the code, testing the client libraries.

## How it showed

A result with one Latin-1 byte came out as `"result": null`, with status 0, and the default folder was removed.

## The cause

The error of the conversion to UTF-8 was dropped.

## The fix

Such a result is given as the list `result_bytes`.

## What it cost

Nothing.

## Tests

`json_has_a_result_that_is_no_text` in `crates/cli/tests/end_to_end/default_folders.rs`.
