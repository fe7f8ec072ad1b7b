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

Rank 0 keeps its result in memory. A solver that published drafts now prints them all.

## What the fix broke

A solver with its own safe points that published other bytes again after a resume printed both. And a model that wrote none of the code, checking a record of results, found that new lines
which equalled old ones were dropped: four verdicts of six.

Two rules mend that. A call is new once the solver has run a round, or a safe point has named other state than the commit's. And lines that were published between two images of the same state are
replaced, since a solver cannot tell those images apart. The image now ends with where such lines begin. Rank 0 of a resumed solver with a result sums its regions once more.

I took both rules for exact. A model that tested them lost a line that only a new job publishes, and got a result twice that each launch gathers in a round. So a line replaces only one that differs from it in digits.
And an equal line after a round is taken back if the next safe point names the same state.

Solvers with steps had the same two faults within a `build`, and just before the commit's checkpoint. A cut now holds how much had been published as its build began, and a build that starts again drops the rest.
A call before that checkpoint is left out if the commit has a result. `builds_and_the_code_before_a_checkpoint_publish_each_line_once` tests both.

## A committed line was erased

A model that read the rule of digits found that "mesh 2 has 6 cells" replaced the committed "mesh 1 has 3 cells", with status 0. Nothing in a line's text tells a new time from a new figure.
The rule is gone: other bytes are always added, and such a solver's committed lines are never taken back. The test that failed before is now `a_line_that_only_a_new_job_publishes_outlives_a_crash`.

The price is that a result with a time, between two commits of one state, is printed once more at each launch. To keep the old line and drop the new one would only lose the other line of the twin.
The test which asked for one line became an expected failure. [With keys](W-publish-repeated-or-dropped-a-line.md) it passes, as `a_result_between_two_commits_is_printed_once_at_any_size`.

## What has no fix

Before that round or safe point, these pairs make the same calls on the same commit:

| the call is a repeat | the call is new |
| --- | --- |
| a title with the time, then a loop | a loop with a line at the top of each step |
| a result with the time, between two commits of one state | another line for each launch, in that place |
| the verdict of a finished phase, then a loop | a loop with no rounds, whose next verdict is the same |

Going by the place of the call in the program was weighed. Under `test-resume` each attempt runs one step, so the loop calls from one place once in each attempt, just as the title does. A refusal would bar
the sound twin's only resume. So other bytes are added, and equal ones are not. Keys have since told the pairs apart: `a_changed_title_is_printed_once_and_equal_lines_are_all_kept`.

## Tests

`each_publication_is_printed_once_wherever_the_job_crashes` and those after it in `crates/cli/tests/end_to_end/faults/solvers.rs`, and a test in
`crates/core/src/commit/result.rs`.
