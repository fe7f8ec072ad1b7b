# The command did not build with Rust 1.89

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

`cargo install` with the oldest Rust that the README names failed: a `Path` cannot be compared with a `str` there.

## The cause

That comparison is newer.

## The fix

Both places compare paths.

## What it cost

Nothing.

## Tests

CI runs `scripts/oldest-rust.sh`, which checks the command and both bindings with conda-forge's Rust 1.89, in 4 minutes of CPU. No lint of a newer Rust sees this mistake,
so only such a build can.
