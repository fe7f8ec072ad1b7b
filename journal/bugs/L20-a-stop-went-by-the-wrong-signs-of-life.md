# A stop went by the wrong signs of life

## Who found it

A model that wrote none of the code, testing large jobs.

## How it showed

After SIGTERM, a job gave up a commit whose copies were flowing, once its ranks had reached another cut. And a build on a disk that answered
no sync ran on for 229 s.

## The cause

The leader added up all bytes written, deposits too, and stopped counting them at a second cut.

## The fix

Each store counts the blocks and the syncs of its oldest uncommitted cut, in either copy. Only that count and a new proposal are life.

## What it cost

A lock for each block of 128 KiB. One sync that outlasts the timeout ends the stop, even if the build goes on.

## Tests

`only_the_oldest_uncommitted_cut_brings_a_commit_nearer` in `crates/store/src/tests.rs`, and those of `crates/protocol/src/leader/stop.rs`.
