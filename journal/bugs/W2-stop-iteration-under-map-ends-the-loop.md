# A step under `map` that raises `StopIteration` is committed as the loop's end

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

**Open. Found by** a model that wrote none of the code, testing how loops of steps are left.

**How it shows.** In `list(map(work, world.steps(10)))`, step 3 calls `next` of an empty iterator. A checkpoint follows. The same command, with its input mended,
skips the loop and prints 3 for 45 with status 0. Any other exception is noticed. `filter`, `takewhile` and their kin in `itertools` do the same.

**Cause.** `list` takes the exception for the end of the `map`, clears it, and drops the `map`. The loop sees just what it sees when `zip` or `islice` cuts it short:
a drop by the instruction that asked, with no exception in flight.

**An attempt that was built, and failed.** When an iterator that no `for` had taken directly was first asked, it looked through `gc.get_objects()` for a `map`, `filter` or one of their kin that led to it
and had a function. Under such a wrapper, only a `break` or `return` in the body of a `for` ended the loop early. That refused all 24 cases then known, on Python 3.10 to 3.14, though not `takewhile`.
Another model that wrote none of the code then found two new bugs, in loops that have no `map` at all, such as one under `enumerate` or `chain`:

- The list of objects refers to any tuple that another thread is still filling. Up to Python 3.13, that thread's `tuple(generator)` then raises `SystemError`.
- On a large heap, each loop cost 100 ms. The youngest generation is not enough if a collection has run since the wrapper was made, or if the wrapper is lazy.

Only the collector knows the wrapper, so no part of the rule works without that scan. All of it was undone.

**Weighed and dropped.** `gc.get_referrers` walks the whole heap for each level, and misses the tuple in a `map` once the collector has stopped tracking that. A profile function would see the exception,
but slows all code and displaces a profiler. Refusing every drop by the asking instruction would refuse `zip(world.steps(), data)`.

**Remedy.** Call the function in the body of a `for`, where `StopIteration` is an exception like any other.

**Tests.** `test_nothing_is_committed_after_a_step_under_map_has_raised_stop_iteration` is an expected failure, and so is its twin for comprehensions from Python 3.12.
`test_a_wrapped_loop_leaves_another_threads_unfinished_tuple_alone` and `test_a_wrapped_loop_does_not_scan_the_heap` fail with the attempt. `test_a_loop_under_map_may_run_out_break_or_be_stopped` has what must stay allowed.
