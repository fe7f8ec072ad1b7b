# A table left out answers whose folder was then removed

## Who found it

A model that wrote none of the code, using the product from its manual alone.

## How it showed

`solve` printed 8 of 40 term values "and 32 more in --json", removed its default folder, and exited with 0.

## The cause

The table cut every list, and the launcher took that for delivered.

## The fix

A table has every number of an answer. Only the list of times is still cut.

## What it cost

A long gradient makes a long line.

## Tests

`a_table_has_every_number_of_the_answer` in `crates/cli/tests/end_to_end/default_folders.rs`.
