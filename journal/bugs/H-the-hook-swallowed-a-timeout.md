# The start-up hook swallowed a signal handler's exception

**Fixed**, but for a handler that raises one of the errors below.

**Found by** a model that wrote none of the code, testing the start-up hook.

**How it showed.** A program under `mpirun` tried an import in a loop until its alarm's handler raised. Timeouts were lost with no sign, though it never imported `hashferry`.

**Cause.** The hook caught `Exception` around its looks, and a handler can raise anywhere.

**Fix.** It catches only what its own calls raise: an `OSError` that has a number, `ImportError`, `LookupError`, `AttributeError`, `TypeError` and `ValueError`.

**Cost.** None.

**Test.** `test_the_start_up_hook_swallows_no_exception_of_a_signal_handler`, in `python/tests/test_changed_modules.py`, fails without the fix.
