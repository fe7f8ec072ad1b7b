# A variable that had been freed showed its first value

**Ended:** declared state [now opens only within a step](../steps-are-functions.md). What follows is how it stood before.

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
A function declared a variable, looped, and returned its value. A kill in the second call gave `[1.0, 81.0]` for `[16.0, 81.0]`, with status 0.

## The cause
The commit no longer had the first variable, and the resumed run skipped its loop.

## The fix
Each variable of up to 16 KiB is copied whenever a section ends. Once it is freed, commits keep its last copy, under its name and the place of its
declaration, until the step that declared it ends. A resumed run gives it that value after each section that it skips.

A resize is refused if the solver is seen to read one that the old ranks did not hold alike, once a section of its life has been skipped. Setting it is no read. Columns and larger variables are not kept. They fall under
[looks between steps](W3-a-look-between-steps-sees-the-commit.md).

## What it cost
That copy: beside a number and a short array, an empty Python `once` takes 25 µs for 3, in a lightly optimised build. Kept copies lie outside the budget, as the results of `once` do.

## What failed
A model that tested the first fix found that it dropped copies in silence, beyond 256 KiB in all or if ranks differed, and that a copy at every nested section
cost 0.3 ms for ten Python variables. So only sections beside the declaration made copies.

Another then got 0 for a sum that was declared outside a step and freed within it. Nested sections copy again, which is now one plain pickle of each small Python variable. It also
got 0 after a resize, since a later section wiped out the note of a borrow.

It also found that a variable in whose life no section had ended got the value of a later one of its name, and that one which had once been too large was never copied again. The first now leaves an
empty record. The second is tried again at each section beside its declaration, and that gives up at [the limit](W3-a-header-pushed-a-freed-array-over-the-limit.md). See `variables_of_one_name_each_show_their_own_last_value` and
`test_a_freed_variable_that_was_once_large_shows_its_last_value`.

## What is left
After a resize, a read of a freed partial sum through a C pointer [cannot be seen](W4-a-build-ran-again-on-other-inputs.md), and every C++ `Variable` holds one. Asking for the pointer counts only after the last section, since before
one it is mostly for that section. `known_issue_a_freed_partial_sum_is_read_through_a_pointer_unseen` shows it.

A step that changes a variable, reads it and frees it, all before its first inner section, is [a look between steps](W3-a-look-between-steps-sees-the-commit.md) at what earlier steps of its loop left.

## The tests
`a_variable_that_was_freed_shows_what_its_steps_left`, the case `variables_are_freed` in Python, and the sums of `earlier_values.cpp`.
