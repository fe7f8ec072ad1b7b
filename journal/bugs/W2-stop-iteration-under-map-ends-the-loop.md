# A step under `map` that raised `StopIteration` was committed as the loop's end

**Found by** a model that wrote none of the code, testing how loops of steps are left.

**How it showed.** In `list(map(work, world.steps(10)))`, step 3 called `next` of an empty iterator. A checkpoint followed. The same command, with its input mended,
skipped the loop and printed 3 for 45 with status 0. Any other exception was noticed.

**Cause.** `list` takes the exception for the end of the `map`, clears it, and drops the `map`. The loop sees just what it sees when `zip` or `islice` cuts it short:
a drop by the instruction that asked, with no exception in flight.

**Fix.** When an iterator that no `for` has taken directly is first asked, it looks among the collector's objects for a `map`, `filter` or one of their kin in `itertools` that leads to it
and has a function. Under such a wrapper, only a `break` or `return` in the body of a `for` ends the loop early. Anything else needs `stop()`. If the wrapper has a name, a section after the call
that asked it is refused too. Wrappers are younger than what they wrap, so the youngest generation is enough, unless a collection has run since or the iterator was made by the instruction that asks.

**Cost.** `any(map(work, steps))`, and a `map` that its other argument or a `zip` cuts short, now need `stop()`. With no `for`, a step under `map` can hold sections only within its function.
On a busy machine a loop of one empty step takes 21 µs for 9, and 77 for 14 under `enumerate`.
A look at all objects takes 7 ms for 28,000, and 8 bytes for each.

**Weighed and dropped.** `gc.get_referrers` walks the whole heap for each level, and misses the tuple in a `map` once the collector has stopped tracking that. A profile function would see the exception,
but slows all code and displaces a profiler. Refusing every drop by the asking instruction would refuse `zip(world.steps(), data)`.

**What failed.** A first rule let sections follow in a function that calls `next`. But `next(results, None)` swallows the exception too.

**Tests.** 22 of the 24 cases of `test_nothing_is_committed_after_a_step_under_map_has_raised_stop_iteration` fail without the fix. `test_a_loop_under_map_may_run_out_break_or_be_stopped` has what must stay allowed.
Both were run on Python 3.10 to 3.14.

**What is left.** `StopIteration` from the test of a `takewhile`, or from data that is zipped with the steps, ends the loop, as it is meant to.
A `map` can be missed if it is older than a wrapper within it, which takes `chain.from_iterable`.
