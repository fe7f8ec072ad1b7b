# A damaged data file was never removed

## Who found it

A model that wrote none of the code, testing storage.

## How it showed

After damage to the start of a host's data files, its folder stayed twice as large for good.

## The cause

A file with a bad label was taken for a stranger's.

## The fix

A file that the job's own index has named is the job's, and goes at the first new index that lacks it.

## What it cost

Nothing.

## Tests

`a_ruined_data_file_goes_once_its_ranks_are_fetched_again` in `crates/protocol/src/simulation/disk_faults.rs`.
