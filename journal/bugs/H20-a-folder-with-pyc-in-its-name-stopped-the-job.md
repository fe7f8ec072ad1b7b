# A folder with `.pyc` in its name stopped the job

**Found by** a model that wrote none of the code, reading it.

**How it showed.** A scratch file in `run.pycbc` passed for an input, and the job ended with 2.

**Cause.** The test for Python's cache looked at the whole path.

**Fix.** It looks at the end of the file's name. That costs nothing.

**Test.** The case with `run.pycbc` in `test_a_jobs_own_files_stop_nothing`.
