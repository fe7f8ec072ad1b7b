# A copy of an Estimator or an Objective had no ranks of its own

**Found by** two models that wrote none of the code, testing the connectors in 0.3.0.

**How it showed.** An Estimator that had been used raised `UsageError` in a forked worker. A copy of one with a `dir` was refused, since its folder was in use. An `Objective` could not be pickled, so SciPy's `workers=2` failed.

**The cause.** Each took its job for its own in any process, and named its folder by the job's text alone.

**The fix.** Both have one base class. A copy, or the object in a forked process, starts with no job and a new lock, and launches at its first call. If its folder is in use, it takes the next name.
The original `Objective` does not, since it may have to resume that folder. A copy of one on several hosts is refused when it is called.

**Tests.** `test_a_copy_and_a_forked_process_start_ranks_of_their_own_in_one_dir` and `test_a_copy_and_a_worker_start_ranks_of_their_own`.

**Cost.** A launch and a build for each copy that is called, so for each batch that a pool sends. Each folder that is in use takes a launch of about a second to pass over.
