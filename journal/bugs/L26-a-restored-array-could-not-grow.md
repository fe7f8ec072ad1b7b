# A restored array could not grow

**Found by** two models that wrote none of the code, testing losses and solvers of one's own in 0.3.0.

**How it showed.** `examples/python/own_pairs.py` was stopped in its build. Every later launch ended with `cannot resize this array: it does not own its data`.

**The cause.** `world.restore` wrapped the library's buffer. The example's one test killed it after the build.

**The fix.** The bytes are read straight into an array that numpy owns. Every example that is a solver now passes `test-resume` in the tests, and a new one in Python or Rust fails them until it is listed.
The two examples of walks failed it too, since their answer held their peak memory. That now goes to standard error.

**Tests.** `history` in `test_own_place.py`, `test_solver_examples.py`, `every_example_passes_test_resume` and `the_examples_of_heat_and_of_walks_pass_test_resume`.

**Cost.** No copy more. A restored array is no longer charged to the budget, just as it was not in the first run.
