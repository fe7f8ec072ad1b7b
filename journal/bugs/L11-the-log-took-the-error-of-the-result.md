# The log took the error that had lost the result

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

`run > log 2>&1` on a file server at its quota left no result, exited with 0 and removed the default folder.

## The cause

The summary was written between the result and its sync. It got the late error, and errors of the log were dropped.

## The fix

If both streams are one file, and anything was printed, a failed line of the log counts as a failure of the output. A job inside MPI now
syncs its result too. Another model found that the rank dropped its agent's status there, so `finish` now fails with it.

## What it cost

Such a job exits with 1 even if only a line of its log was lost. Its folder is kept.

## Tests

`an_error_of_the_log_is_one_of_the_result_if_they_share_a_file` in `crates/cli/tests/end_to_end/platform/network_disks.rs`.
