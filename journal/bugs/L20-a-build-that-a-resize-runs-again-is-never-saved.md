# A build that a resize runs again is never saved

This bug is open.

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it shows.** After a resize, a long `build` with inner steps runs again. A kill after 22 s loses all 22, and nothing warns. The old commit stays whole.

**Cause.** A solver passes no safe point until it has arrived at the place of its commit.

**What a fix needs.** This comes from reading, and was not tried. A provisional cut within the build must hold two places, the build's and the old commit's, and which parts are stale. A run that resumes from it
has no old ranks to read. So either the agent must offer those beside the provisional commit, or the cut must hold parts that the program has not declared yet.

**Test.** `test_a_build_that_runs_again_can_be_saved` is an expected failure.
