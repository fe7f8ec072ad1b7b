# A section is refused after a comprehension whose loop `zip` has cut short

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

**Open. Found by** a model that wrote none of the code, testing how loops of steps are left.

**How it shows.** After `[step for step, x in zip(world.steps(), "abc")]`, the next checkpoint is refused, though nothing has raised. A `for` statement is accepted.

**Cause.** Before Python 3.12, a comprehension is a function, and the `zip` is its argument. So that is dropped only after the function has ended, and not in the code that asked.

**Why it is open.** No fix was built. A comprehension that has raised is dropped in the surrounding code too, once its traceback is freed. Accepting such drops
could commit a step that is half done.

**Remedy.** Use a `for` statement, or give `world.steps` the length.

**Test.** `test_a_zip_may_cut_the_loop_of_a_comprehension_short`, an expected failure before Python 3.12.
