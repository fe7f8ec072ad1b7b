# A result from the top of a program replaced the committed one

**Found by** a model that wrote none of the code, testing the library.

**How it showed.** A search published "none found" before its first step, and "found" within one. After a restart it printed "none found", with status 0.

**Cause.** A result is left out while the solver catches up with its commit. But that began only with the first declaration or step, and this call came before both.

**Fix.** It is also left out before those, if the commit has a place among steps. After a resize the old ranks' commit tells.

**Cost.** None. A solver with safe points of its own keeps its own place, and must not publish a first guess again.

**Test.** `a_result_from_before_the_first_step_does_not_replace_a_committed_one`, in `crates/cli/tests/end_to_end/faults/solvers.rs`.
