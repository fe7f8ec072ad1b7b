# conda-forge's Python could not start a job from a dictionary

**Found by** a model that wrote none of that code, running the tests on Python 3.10 to 3.14.

**How it showed.** On conda-forge's Python 3.14, `PauliJob` raised `AttributeError` for any job that was not a file.

**Cause.** The job reaches the launcher through `os.memfd_create`, which that build lacks.

**Fix.** It then goes through a temporary file with no name.

**Cost.** Such a Python needs a temporary folder that it can write.

**Test.** `test_a_job_needs_no_memfd_create` fails without the fix. `test_rebuild.py` now passes on that Python.
