# A step under `map` that raises `StopIteration` is committed as the loop's end

**Open. Found by** a model that wrote none of the code, testing how loops of steps are left.

**How it shows.** In `list(map(work, world.steps(10)))`, step 3 calls `next` of an empty iterator. A checkpoint follows. The same command, with its input mended,
skips the loop and prints 3 for 45 with status 0. Any other exception is noticed.

**Cause.** `list` takes the exception for the end of the `map`, clears it, and drops the `map`. The loop sees just what it sees when `zip` or `islice` cuts it short:
a drop by the instruction that asked, with no exception in flight.

**Why it is open.** No fix was built. Refusing all such drops would refuse `zip(world.steps(), data)`. To tell the wrappers apart takes `gc.get_referrers`, which walks
the whole heap, for every loop and every level of wrapping.

**Remedy.** Call the function in the body of a `for`, where `StopIteration` is an exception like any other.

**Test.** `test_nothing_is_committed_after_a_step_under_map_has_raised_stop_iteration`, an expected failure.
