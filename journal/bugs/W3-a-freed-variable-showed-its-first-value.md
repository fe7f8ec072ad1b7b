# A variable that had been freed showed its first value

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A function declared a variable, looped, and returned its value. A kill in the second call gave `[1.0, 81.0]` for `[16.0, 81.0]`, with status 0.

## The cause
The commit no longer had the first variable, and the resumed run skipped its loop.

## The fix
Each variable of up to 16 KiB is copied when a section beside its declaration ends. Once it is freed, commits keep its last copy, under its name and the place of its
declaration, until the step that declared it ends. A resumed run gives it that value after each section that it skips.

A resize is refused if the solver is seen to read one that the old ranks did not hold alike. Columns and larger variables are not kept. They fall under
[looks between steps](W3-a-look-between-steps-sees-the-commit.md).

## What it cost
That copy: beside a number and a short array, an empty Python `once` takes 25 µs for 3, in a lightly optimised build. Kept copies lie outside the budget, as the results of `once` do.

## What failed
A model that tested the first fix found that it dropped copies in silence, beyond 256 KiB in all or if ranks differed, and that a copy at every nested section
cost 0.3 ms for ten Python variables.

## The tests
`a_variable_that_was_freed_shows_what_its_steps_left`, and the case `variables_are_freed` in Python.
