# `minimize` converged on the slopes of weak terms

**Found by** a model that wrote none of the code, testing the driver.

**How it showed.** From zeros, it said that it had converged at -1.0000, where the same job falls to -1.14. Forty terms were 3.5 times the cut-off.

**Cause.** A slope in any one parameter was taken as proof that the cut-off can tell. Builds a quarter of a radian away still lacked the weak terms' pairs.

**Fix.** Parameters that have shown no slope in any build around the point are turned by 1.4 radians in one more build, and searched there.

**Weighed and dropped.** Doubting the minimum while `gradient_error` allows a gain. Those errors are wide for idle parameters too, and a job may have none.

**Still open.** All such parameters are turned at once, so a second one on the same qubit can hide the weak term again. A model that wrote none of the fix showed that. A build for each depth would take too many,
and a slope floor of 1 too much memory, by my reckoning; I built neither.

**Cost.** One more build, if some parameter has no slope.

**Test.** `test_weak_terms_are_followed_beside_a_strong_one` in `python/tests/test_convergence.py`.
