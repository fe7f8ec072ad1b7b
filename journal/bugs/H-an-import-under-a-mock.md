# An import under a mock hung or failed

**Ended:** ranks [now report their code](../a-job-is-a-list.md) from `sys.modules`, with no hook in Python's start and no search of the heap. What follows is how it stood before.

The hang is **fixed**, and the failure is **open**.

**Found by** a model that wrote none of the code, testing the list of modules. 94b79f1 has no such list, and neither bug.

**How it showed.** In a rank, an import never ended while `os.stat` was mocked to raise `ENOENT`. It failed while `os.write` was mocked to raise an `OSError` with no number.

**Cause.** The search for a module's zip file went up the path until something was there, and so past the root. And an `OSError` with no number is [let through](H-the-hook-swallowed-a-timeout.md), since a signal handler may have raised it.

**Fix.** The search ends at the root. Letting only `TimeoutError` through mends the failure, as the finder showed. It was not taken, since a handler's other errors would then leave a module unchecked with no sign.

**Cost.** None.

**Test.** `test_nor_does_one_in_a_rank_that_lists_its_modules`, in `python/tests/test_early_hook.py`. Its first case fails without the fix, and its second is an expected failure.
