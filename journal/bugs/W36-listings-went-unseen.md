# Listings went unseen

**Found by** models that wrote none of the code, testing solvers' habits.

**How it showed.** A new deck resumed with status 0 if the solver had listed its folder with C++'s `directory_iterator`, with `glob(root_dir=...)`, or within an installed package.

**Cause.** A listing was guessed from the flags of an open, and from a hint that lacked the root. Where the guess failed or a result lay among the names, nothing was held.

**Fix.** The tracer stops at `getdents`, and logs the names at the call. Any listing holds, in the working folder and among results too. Only single names are excused: the job's own, its logs, and those that it has seen come or go. A package's data counts, and so does a listing by compiled code in Python.

**Tests.** The listings in `test_a_change_to_what_a_finished_step_has_used_is_refused`, `test_a_listing_holds_the_names_that_were_there_at_the_call` and `test_a_packages_data_may_not_gain_a_table_though_other_packages_may_come`.

**Wrong guesses.** A tester found three sound jobs that this refused. A killed agent has not recorded its ranks' last names, so after a crash, and on several hosts, a listing among the job's own names is still free. `git status`, `make` and `pkgutil` only pass through the working folder. And a scheduler's log may be reached by a pipe, so it goes by its name.

**Cost.** A changed folder is listed twice. A job that has listed all of its working folder or its results is now refused if you add a file there, which a test had as sound.
