# The start-up hook swallowed a signal handler's exception

**Ended:** ranks [now report their code](../a-job-is-a-list.md) from `sys.modules`, with no hook in Python's start and no search of the heap. What follows is how it stood before.

**Fixed**, but for a handler that raises one of the errors below.

**Found by** a model that wrote none of the code, testing the start-up hook.

**How it showed.** A program under `mpirun` tried an import in a loop until its alarm's handler raised. Timeouts were lost with no sign, though it never imported `hashferry`.

**Cause.** The hook caught `Exception` around its looks, and a handler can raise anywhere.

**Fix.** It catches only what its own calls raise: an `OSError` that has a number, `ImportError`, `LookupError`, `AttributeError`, `TypeError` and `ValueError`.

**Cost.** None.

**Test.** `test_the_start_up_hook_swallows_no_exception_of_a_signal_handler`, in `python/tests/test_changed_modules.py`, fails without the fix.

**The fix failed imports under a mock, now fixed.** A tester of it, a model that wrote none of the code, mocked `open` to raise `FileNotFoundError`, which then has no number. The hook let that through, and an import failed in any MPI program.
The hook now takes `open` and `os.stat` as it loads. `test_a_mock_that_raises_fails_no_import`, in `python/tests/test_early_hook.py`, fails without that.

**Still open.** Each has an expected failure in that file.

- A handler's error of the kinds above is lost if it comes while the hook looks at a module. Once `hashferry` is imported, that holds for `ValueError` and any `OSError`, `TimeoutError` included.
  The test is `test_an_exception_from_a_signal_handler_is_not_lost_in_an_import`.
- The hook stands in for a method of Python's loader, so its frames show in tracebacks and debuggers. The test is `test_a_traceback_has_no_frame_of_the_hook`.
