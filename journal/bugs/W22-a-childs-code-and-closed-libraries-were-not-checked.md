# A child's code and closed libraries were not checked

**Fixed**, but for the cases at the end.

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A module that only a child with `env={}` imported could be edited between two launches, with status 0. So could a library that a compiled solver had closed before its next cut.

**Cause.** A child found its rank's log by a variable. And the loader keeps no name of a closed library.

**Fix.** A Python rank keeps that log under a fixed descriptor, for which a starting Python looks in its parent and in its group's leader.
The library defines `dlclose`, which notes the file and calls the C library's. A closed library that is younger than its rank is that rank's own work, as from a compiler that it has run.

**What lost.** `LD_AUDIT` and `LD_DEBUG` see every load, but are variables too, and nobody sets them inside MPI.

**Cost.** Two `lstat` calls at the start of each Python in that environment. In a wholly static program, `dlclose` leaves the library loaded.

**Tests.** `test_a_module_of_a_child_with_variables_of_its_own_is_checked` and `a_library_that_the_solver_has_closed_again_is_checked`.

**Still unseen.** What a child loads that is not this Python, since none of hashferry runs there. And a library that compiled code closes within Python: the package is loaded after the C library, so its `dlclose` is never the one that is found.
Only tracing opens would show either. The manual's three kinds of edit stay for [the same reason](../a-job-is-a-list.md#what-no-look-can-find).

**A second look** by another model found a restart refused for the kernel that the first attempt had compiled. A closed library that is new to the list and younger than the job is now its own work too. See `but_not_one_that_the_job_has_built`.
