# A section was refused after a block that ends with the `next` of `iter(steps)`

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

**Found by** a model that tested the [fix for exceptions in steps](W2-an-exception-passes-for-a-break.md), which brought this in.

**How it showed.** A program set `steps = iter(world.steps(n))` and asked for each step with `with timer: step = next(steps)`. Its first section within a step was refused. It ran on `94b79f1`.

**Cause.** A `map` holds just such an iterator, and does the step's work inside the `next`. The iterator cannot see who asks it, so no block was exempt.

**Fix.** If a call of the form `f(a.b)` or `f(a.b, default)` ends a block, the names are looked up in the asking frame as it asks. The block is exempt only if `f` is the built-in `next` and
its argument is this very iterator. The look-up runs none of the program's code. Before Python 3.13, reading a function's variables leaves copies in its frame, which would keep arrays alive, so those are removed.

**Cost.** Such a step takes 9 µs for 3 to 6, in a lightly optimised build on a busy machine.

**Weighed and dropped.** Exempting an iterator that `iter` has made and that nothing has wrapped is a guess: a class whose `__iter__` returns it hands it to a `map` unseen. Looking the names up
only when a section follows is too late, since they may have been assigned again.

**Tests.** `test_a_block_may_end_with_the_next_of_a_loops_iterator` and the six cases of `test_the_steps_of_a_loops_iterator_may_hold_sections` fail without the fix.
`test_a_call_that_only_looks_like_the_next_of_an_iterator_may_have_raised` has twenty cases that must stay refused. `test_steps.py` was run on Python 3.10 to 3.14.

**What is left.** The block is still not exempt for a wrapper such as `enumerate`, or for another form of argument, such as `loops[0]`. Nor is it in a function that calls `locals` or `vars`,
whose result the look-up would change. `test_a_block_may_end_with_the_next_of_a_wrapper` is expected to fail.
