# Dropping an iterator that `next` had asked passed for a `break`

**Found by** a model that wrote none of the code, testing [the earlier fix](W2-dropping-a-loop-that-had-raised-passed-for-a-break.md).

**How it showed.** With `it = iter(world.steps(10))`, the first `next(it)` stood before a `try`. Step 0 raised, and the `finally` ran `del it` and made a checkpoint.
The same command then skipped the loop, and printed 0 for 45 with status 0.

**Cause.** The drop was taken for a `break` unless a handler around the request could have led to it. Here the handler came after the request.

**Fix.** Each iterator keeps its own last request. Unless a `for` made that, the drop must come in the same call of the function, at a place to which no handler can have
led since. The loop's last request would not do: the body of a `for` may take further steps by `next` before its `break`.

**What failed.** A first rule took a drop for a `break` only within the instruction that had asked. It refused `assert next(filter(None, world.steps())) == 1` under pytest,
which keeps the `filter` in a hidden variable.

**Cost.** A loop that `next` drives cannot be ended by dropping its iterator after a `try` or `with` block, even if nothing has raised. That needs `stop()`, as the manual says.
Each step takes one more uncontended lock.

**Tests.** `drop_in_a_later_finally` and `drop_after_a_later_handler`, in `test_dropping_a_loop_that_has_raised_is_no_break`, fail without the fix.
`test_a_for_may_break_after_its_body_has_taken_further_steps` and `test_a_call_may_cut_a_loop_short_through_a_wrapper` have what must stay allowed.
