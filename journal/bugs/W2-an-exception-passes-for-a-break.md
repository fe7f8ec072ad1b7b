# An exception in a Python step is committed as a finished loop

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
function's bytecode shows: the place can be reached without entering the loop's body. With no `for`, as in `list(map(...))`, it is refused while
a newer exception is being handled by a `try` that lies around the call which asked. At first any handler counted, which refused a `once` in a handler within a step.

## What it cost
Programs that leave such a hidden loop early must call `stop()`, also after a `break` from a named wrapper. An empty Python step takes 2.1 µs for 0.5, and with a nested `once` 9 for 4
(a lightly optimised build against the last release, on a busy machine). The test of an outer loop that ends an inner one used `next`. It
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

## What is left
After an exception has left a loop that no `for` drives, as with `next` or a named `map`, a section that follows the handler is still taken for part of the step. So is one in the handler, if a helper called `next`. The program stands where
it would after `with lock: step = next(steps)`, in which that is right. `test_nothing_is_committed_after_the_handler_around_a_loop_of_next` is expected to fail.
