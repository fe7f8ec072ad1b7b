# A generator that caught its closing passed for a `break`

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing how loops of steps are left. It was seen once, and another model traced it.

**How it showed.** A generator had `try: yield step` and `except GeneratorExit: return` within its `for` over the steps. Its driver's step raised, a handler made a checkpoint, and the loop was committed as finished.
A `break` there, or a bare `except`, did the same.

**Cause.** Python sets the driver's exception aside while it closes the generator. That then leaves its `for` by a real `return`, with no exception in flight.

**Fix.** A generator's drop is no `break` at a place to which `GeneratorExit` can lead from a `yield` of that loop. The handlers that count are a bare `except`, a `finally`,
and an `except` or `with` that itself names that or `BaseException`.

**What failed.** A first rule counted all handlers, unless the driver stood where it had last asked. It refused a generator with a `with` around its `yield` that two calls of `next` drove, and missed a driver
such as `list(map(...))`, which stands there as it raises.

A second rule refused sound generators, as another model that wrote none of the code found. It counted the handlers that the interpreter adds for `yield from`, `await` and `async for`, though those let `GeneratorExit` through.
And once a generator named that exception anywhere, it counted every `with` and `except`. The present rule refuses only a part of what that one did.

**Cost.** If its driver leaves such a generator by `break`, the loop needs `stop()`, as with any other generator. So it does if the generator's own `break` or `return` follows a handler that could have swallowed its closing.

**Tests.** `test_a_generator_that_catches_its_closing_does_not_end_its_loop` fails without the fix. `test_a_generator_may_break_after_a_block_around_its_yield` has what must stay allowed.
`test_a_generator_that_has_not_been_closed_may_break` and `test_an_asynchronous_generator_may_break` fail under the second rule. All were run on Python 3.10 to 3.14.

**What is left.** A step may handle its own exceptions. So a generator declares its step complete if it swallows its closing and asks for the next step, which Python reports as an error. So it does if it swallows that
under another name, or through a context manager that swallows everything, and then leaves its loop. Those three are expected failures of the first test.

A later tester found that a `break` is also refused after a `yield` under `except*`, whatever it catches. No fix was built. `test_so_may_one_whose_yield_is_under_a_handler_of_groups` is expected to fail.
