# A module that is replaced by its like before the join is not noticed

**Ended:** code that is newer than its rank, or whose path no longer leads to it, [is now refused](../a-job-is-a-list.md). What follows is how it stood before.

**Open.** No fix was built.

**Found by** a model that wrote none of the code, testing the check of modules.

**How it showed.** Between a module's import and the join, it was replaced by a file of the same size and time of writing. The record got the new bytes, and a resume mixed both versions with status 0.
The same gap lies between two tries of a failed read. 94b79f1 misses such a replacement whatever its size and time.

**Cause, from reading.** `bygone_content` looks at the digest that the rank has listed only if the size or the time differs.

**What could be tried.** Compare that digest whenever the time of change has moved, and record a mismatch as unknown.

**Test.** `test_a_module_that_is_replaced_by_its_like_before_the_join_is_noticed`, in `python/tests/test_early_hook.py`, is an expected failure.
