# A linked state folder passed for an input

**Found by** a model that wrote none of the code, testing solvers.

**How it showed.** `DIR/machine-0` was a link to another disk. The job ended with 2 once a rank read a shelf from there.

**Cause.** The store's files were known only by a real path below `DIR`.

**Fix.** The real paths of the machines' folders count too. That costs one listing in each attempt.

**Test.** `test_a_machines_folder_may_be_a_link`.
