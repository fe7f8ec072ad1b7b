# A step was committed half done after a setter had raised

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing how loops of steps are left. It was seen once, and another model traced it.

**How it showed.** A `try` block ended with `solver.step = next(steps)`, and the setter of `step` raised. A checkpoint after the handler was committed as a part of that step. `for solver.step in steps`, which was
suspected at first, was always refused.

**Cause.** A block that ends with a plain `next` is exempt, since none of the step's work can raise in it. The assignment to an attribute was taken to be as harmless as one to a variable.

**Fix.** The object is looked up as the step is asked for. The block is exempt only if its class has no `__setattr__` and no property or other setter of that name that is written in Python.

**Cost.** A section after such a block is refused even if the setter has not raised. Assign the step to a plain variable there.

**What failed.** A first rule refused every attribute in a function that calls `locals` or `vars`, where the look-up would change their result. That stopped sound programs, such as any under pytest.

**Tests.** The eight cases with `next` of `test_nothing_is_committed_after_a_setter_has_raised` fail without the fix. `test_a_block_may_end_by_storing_its_step_in_a_plain_attribute` has what must stay allowed.

**What is left.** In such a function, the setter of a local object is still trusted. `test_nothing_is_committed_after_a_setter_has_raised_in_a_function_that_calls_locals` is expected to fail.
