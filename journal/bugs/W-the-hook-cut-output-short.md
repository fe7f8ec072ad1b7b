# The start-up hook cut a program's open files short

**Fixed.**

**Found by** a model that wrote none of the code, testing the Python package's start-up hook.

**How it showed.** A program left a gzip file for Python to close at its exit. Under `run` or MPI, the file was cut short and a finalizer's line was lost, with status 0. It did not have to import `hashferry`.

**Cause.** The hook kept a list of the modules that were loaded before it, `__main__` among them, in a global variable. Python then tore them down in another order.

**Fix.** The list is local to a function. It costs nothing.

**Test.** `test_a_file_that_is_left_for_python_to_close_is_whole`, in `python/tests/test_early_hook.py`, fails without the fix.
