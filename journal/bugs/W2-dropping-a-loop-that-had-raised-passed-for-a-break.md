# Dropping a loop that had raised passed for a `break`

**Found by** a model that wrote none of that code, reading it for [another fix](W2-the-next-of-a-loops-iterator-was-refused.md).

**How it showed.** Step 3 of `pairs = enumerate(world.steps(10))` raised, and a `finally` ran `del pairs` and made a checkpoint. The same command then skipped the loop, and printed 3 for 45 with status 0.
`pairs = None` did the same, as did dropping a `map` or `iter(steps)`.

**Cause.** A loop's iterator took itself for ended by `break` if it was dropped in the function that had asked it, with no exception in flight. A name keeps it alive until the exception has been handled.

**Fix.** The drop must also come while the program stands within the step, by the rule that already guards sections. A `break` or `return` drops the iterator inside the loop's body.
Python 3.14 drops one whose wrapper has run out just after the loop, so that instruction counts as part of the `for`.

**Cost.** A loop that ends with `break` takes about 7 µs more. Deleting a named wrapper after a `break` no longer ends its loop: that needs `stop()`, as the manual says.

**Tests.** The three cases of `test_dropping_a_loop_that_has_raised_is_no_break` fail without the fix, and the program above now prints 45.
`test_a_loop_may_be_left_from_within_blocks_or_cut_short_by_a_wrapper` has what must stay allowed. Both were run on Python 3.10 to 3.14.
