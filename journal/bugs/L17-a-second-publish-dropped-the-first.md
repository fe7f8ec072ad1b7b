# A second `publish` dropped the first

## Who found it

A model that wrote none of the code, using the product from its manual alone.

## How it showed

A solver published two lines. Only the second was printed, with status 0.

## The cause

The rank and its agent held one result, and each call replaced it.

## The fix

Each call adds to the result, on a new line, and a cut stores only what was added. With steps, the library knows which calls a commit
holds. A propagator's program makes them all again. A solver with its own safe points may repeat any, so there a piece that the commit's result already has is not added again.

## What did not work

Refusing the second call was rejected. The next launch would skip the step with the first call, and so replace the result in silence.

## What it cost

Rank 0 keeps its result in memory. A solver that published drafts now prints them all. One with its own safe points that publishes other
bytes again after a resume prints both.

## Tests

`each_publication_is_printed_once_wherever_the_job_crashes` in `crates/cli/tests/end_to_end/faults/solvers.rs`, and a test in
`crates/core/src/commit/result.rs`.
