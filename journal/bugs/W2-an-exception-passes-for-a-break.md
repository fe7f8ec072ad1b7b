# An exception in a Python step is committed as a finished loop

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

## Who found it
A model that wrote none of the code, testing Python solvers.

## How it showed
Step 3 of 10 raised, and a `finally` made a checkpoint. The same command then skipped the whole loop, and printed 304000 for
1010000 with status 0.

## The cause
Python does not tell an iterator why its loop was left. Dropping it, or going on with an outer loop, ended it as `break` would.

## The fix
Each `for` gets an iterator of its own. A `break` or `return` drops that at once, in the function that has the loop, with no
exception in flight. Only then does the step count as complete. In any other case the world refuses to go on. A loop that is driven
by `next` or through a generator hides how it was left, so it ends early with the new `stop()`. `sys.exit(0)` in a step still
leaves in good order, and commits nothing.

A traceback, or a wrapper that has a name, such as a `zip`, can keep a loop alive, and then nothing is dropped. So each step notes which frames asked
for it, and a section that would be nested in the step looks where they now stand. It is refused if their `for` has been left, which the
function's bytecode shows: the place can be reached without entering the loop's body. With no `for`, as with `next` or `list(map(...))`, all
the callers' frames are noted. A section is refused if one of them stands where a handler around its call could have led it, or has such a handler and has returned.
A block that ends with a plain `next(steps)` is exempt, since none of the step's work can raise in it.

## What it cost
Programs that leave such a hidden loop early must call `stop()`, also after a `break` from a named wrapper. An empty Python step takes 2.1 µs for 0.5, and with a nested `once` 9 for 4
(a lightly optimised build against the last release, on a busy machine); noting the callers has made that 4 and 16 in a debug build. With no `for`, a section that follows a `with`
block around both the `next` and some work is refused even if nothing has raised. The test of an outer loop that ends an inner one used `next`. It
now uses `break`, and its old form is a test of the refusal.

## The tests
`test_nothing_is_committed_after_an_exception_has_left_a_loop` has eight ways to hold the loop.
`test_a_loop_ends_early_by_break_return_stop_or_exit` has the ways that work. `test_nothing_is_committed_after_a_loop_over_a_named_wrapper_has_raised`
has five wrappers and four places for the checkpoint, and `test_a_step_of_a_wrapped_loop_may_hold_sections_anywhere` what must stay allowed.

## What failed
A model that tested the first fix found that it missed generator expressions, that `sys.exit(0)` forgave an earlier exception, and that a
loop with a name outlived its `break`. Each is fixed, and has a test in `test_steps.py`.

Another found that a function which was called again from a handler passed for the one that had raised, since code was compared and not frames.
Code after a named loop's `break` also counted as part of its step. Now a declaration ends that loop too, a round there is an error unless another
`for` goes on with the loop, and a loop that has been ended so refuses to go on, where it gave no more steps. The test of that asserted the silence, and now
asserts the error.

The next fix refused a section only while the exception was being handled, so one after the handler still committed the half-done step. Looking at the place, and not at the
exception, covers both: `test_nothing_is_committed_once_a_loop_with_no_for_has_raised` has eight ways, and `test_a_step_with_no_for_may_hold_sections` what must stay allowed.

Running these tests on Python 3.10 to 3.14 showed that 3.13 crashed on any generator expression over `world.steps`. The iterator is dropped as the generator's frame is cleared, and
`sys._getframe()` from native code then gives garbage. A Python function asks for its caller now. CI has only 3.11, so `test_a_step_of_a_wrapped_loop_may_hold_sections_anywhere` shows it only on 3.13.

## What is left
A step may handle its own exceptions, so a handler that calls `next` or `stop()` declares the step complete. A function that has raised out of a loop that it did not make, and is called again from
the same place, is taken for a helper within the step.

A block that ends with the `next` of a wrapper [is not exempt](W2-the-next-of-a-loops-iterator-was-refused.md), since the wrapper may do the step's work.
