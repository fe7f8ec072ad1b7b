# `status` and `plan` believed a status file over the ledgers

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

After a restore by `tar x`, `status` called a job finished that was at round 3. After a stopped resize, `plan --dir` left the old commit out.

## The cause

A later leader's `status.json` outlived the restore. `plan` took P from that file, which an unfinished resize has rewritten.

## The fix

A status file that knows of a later attempt than any ledger is passed over. `plan` takes P and the machines from the ledgers.

## What it cost

Nothing.

## Tests

`status_and_plan_go_by_the_ledgers_where_a_status_file_says_otherwise` in `crates/cli/tests/end_to_end/seeing.rs`.
