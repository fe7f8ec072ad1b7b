# A variable that had been freed showed its first value

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A function declared a variable, looped, and returned its value. A kill in the second call gave `[1.0, 81.0]` for `[16.0, 81.0]`, with status 0.

## The cause
The commit no longer had the first variable, and the resumed run skipped its loop.

## The fix
Each variable of up to 16 KiB is copied when a section ends. Once it is freed, commits keep its last copy, under its name and the place of its
declaration, until the step that declared it ends. A resumed run gives it that value after each section that it skips.

Columns, larger variables and, after a resize, values that differed between ranks are not kept. They fall under
[looks between steps](W3-a-look-between-steps-sees-the-commit.md).

## What it cost
That copy, for each section, though not for each step of a loop. Kept copies take up to 256 KiB outside the budget.

## The tests
`a_variable_that_was_freed_shows_what_its_steps_left`, and the case `variables_are_freed` in Python.
