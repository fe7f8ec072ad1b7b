# A value drifts over many tiny rotations

**Found by** a model that wrote none of the code, reading which tests had been weakened before 0.3.0. **It is open.**

**How it shows.** After 40,000 tiny rotations that undo each other, a value is 4.4e-12 of the norm from the exact one. That is within [today's tolerance](the-tolerances-were-misstated.md) and the answer's errors, but not within the 1e-12 that was once promised.

**The cause.** Each gate changes the coefficient by about one unit of its last place, and rounds the same way each time.

**What was tried.** [`experiments/rounding-drift`](../../experiments/rounding-drift/drift.c) turns one pair in four ways, for 2,000 drawn angles and coefficients, against 113 bits. The times are of a loop in the cache, on a busy machine.

| way | worst drift | cases over 1e-12 | ns a pair |
| --- | --- | --- | --- |
| today's two products and a sum | 6.4e-12 | 1,216 | 0.35 |
| a fused multiplication and addition | 3.9e-12 | 900 | 0.44 |
| adding only the change | 3.9e-12 | 900 | 0.49 |
| two floats for each coefficient | 1.1e-16 | 0 | 0.89 |

No way with one float mends it, since the last rounding alone is biased. Two floats do. They take 2.5 times as long for a pair, and double each coefficient in memory, in every exchange and in every commit.
They were not put into the engines, since memory comes first and the answer's errors cover the drift.

**Tests.** `known_issue_small_gates_that_undo_each_other_keep_a_value_to_1e_12` is an expected failure again. The tests of the tolerances no longer ask that the solver misses the old ones.
