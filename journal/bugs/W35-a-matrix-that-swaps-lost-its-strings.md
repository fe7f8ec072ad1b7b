# A matrix that swaps lost its strings halfway

**Found by** a model that wrote none of the code, testing the connectors in 0.3.0.

**How it showed.** Under `max_weight`, the matrices of iSWAP, the fermionic swap and the Sycamore gate gave 0 for 0.361, with a warning. So did `xx_plus_yy(π)`.

**The cause.** They became two quarter turns, between which a Z is heavier. A named `swap` avoids that, but [makes Majorana strings long](matrix-gates-under-a-weight-limit-gave-zero.md), so it was taken only for a pure swap.

**The fix.** `job` and the Estimator tell the converter of a limit on weight. A matrix then takes the swap whenever that leaves more of a qubit's three axes on their qubit.

| option, neither of them built | why not |
| --- | --- |
| absorb a fermionic swap, which suits both limits | Its `cz` would stay in the frame, so a deep circuit would count weights in a scrambled one. |
| have the job's reader turn two quarter turns into a swap | That changes the meaning of written jobs and of stored folders. |

**What remains.** A limit that is added to a converted job, and a step from `gates`, get the quarter turns as before. That is an expected failure.

**Test.** `test_a_gate_that_swaps_loses_no_string_halfway`.

**Cost.** A circuit with such matrices becomes another job under `max_weight`, so it needs a new folder. Other jobs are as they were.
