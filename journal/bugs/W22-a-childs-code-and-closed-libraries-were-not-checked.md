# A child's code and closed libraries were not checked

**Fixed** for a child that is the same Python. The attempt for closed libraries failed.

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** A module that only a child with `env={}` imported could be edited between two launches, with status 0. So could a library that a compiled solver had closed before its next cut.

**Cause.** A child found its rank's log by a variable. And the loader keeps no name of a closed library.

**Fix.** A Python rank keeps that log under a fixed descriptor, for which a starting Python looks in its parent and in its group's leader.

**The failed attempt.** The library defined `dlclose`, which noted the file and called the C library's. That caught the edit, but it replaced a function of the C library in every user's program, and exported a name that the header lacks.
It also refused the restart of a solver that had compiled its own kernel, and could not work within Python. It was undone.

**What lost.** `LD_AUDIT` and `LD_DEBUG` see every load, but are variables too, and nobody sets them inside MPI.

**Cost.** Two `lstat` calls at the start of each Python in that environment.

**Tests.** `test_a_module_of_a_child_with_variables_of_its_own_is_checked` and `test_a_library_that_compiled_code_has_closed_again_is_checked`, which has passed since `4191d3f9` traces what ranks open.

**Still unseen.** What a child loads that is not this Python, since none of hashferry runs there. And a library that compiled code closes again.
Only tracing opens would show either. The manual's three kinds of edit stay for [the same reason](../a-job-is-a-list.md#what-no-look-can-find).
