# `test-resume` failed a solver that named its output

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** A solver writes the file that its argument names. `run` took that, and `test-resume` failed it.

**Cause.** The straight run made the file, so the second run took it for an input that had changed.

**Fix.** An argument that names nothing before the straight run, and something after it, is an output of the second.

**Test.** `test_a_file_that_the_straight_run_makes_is_no_input_of_the_second`.
