# A value that is read between steps differs after a resume

**Ended:** declared state [now opens only within a step](../steps-are-functions.md). What follows is how it stood before.

This is still open.

## Who found it
The journal of steps admitted it, and a model that wrote none of the code wrote a script for it.

## How it shows
A solver reads `total` between two loops, and the second loop changes it. After a crash in that loop it reads 14 for 8, with status 0.

## The cause
A resumed program has only the state of its commit while it catches up.

## Why no fix is right
Take two solvers that read `total` between two loops. One keeps that number as `halfway`. The other goes on counting it up beside `total`, as the
tutorial's solver does with an index that it fills from its declared keys. They make the same calls, touch the same declared memory and write the same commit.
After a crash in the second loop the first needs the old value, and the second the commit's. So any value is wrong for one of them, and any refusal
stops the second, which the manual shows.

The same holds if no later step changes the variable, but code between steps does: `sum = all_reduce(sum)` is applied to the commit's total again, and a look after it is P times too large.
Starting from the value that the last step left would mend that. But `if (seed == 0) seed = random()` can leave the same commit after the same calls, and needs the commit's value, which
the manual promises. A refusal would stop `total *= 2`, which nothing reads. `known_issue_a_look_after_a_change_between_steps_sees_it_twice` shows it.

## What was built
Both ways are in [experiments/looks-between-steps](../../experiments/looks-between-steps). Each spares a look just after the declaration, for the tutorial's
sake. `test-resume` gave:

| the look | today | given its old value | refused if a later step changes the part |
| --- | --- | --- | --- |
| is kept | **wrong** | right | refused |
| is counted on beside the variable | right | **wrong** | refused |
| is only logged | right | right | refused |
| is part of `total *= 2` | right | right | refused |
| is kept, just after the declaration | **wrong** | **wrong** | **wrong** |

The first makes right programs wrong in silence, and could serve columns only with a copy for each section. The second stops three sound programs for one
that it saves, and cannot see reads through a C pointer or a numpy view. Neither closes the hole.

A look within a `once` is right, and `hashferry test-resume` finds the others. [A freed variable](W3-a-freed-variable-showed-its-first-value.md) and
[a build's inputs](W4-a-build-ran-again-on-other-inputs.md) have only one right value, and now get it.

## The test
`known_issue_a_look_between_steps_sees_the_state_of_the_commit`, which is expected to fail.
