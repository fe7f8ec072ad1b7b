# One wide turn hid the weak terms of another

**Found by** a model that wrote none of the code, testing `minimize`.

**How it showed.** It claimed convergence at -1, where -1.0175 was within reach, if two parameters without a slope acted on each weak term's qubit.

**Cause.** One build turns all such parameters by 1.4 radians, so that weak terms get pairs. The cosine of one turn took a term under the cut-off before it met the other.

**Fix.** If there are several, another build at the point itself has a slope floor of 1. Each gate then asks as if it alone had a sine of 1.
A tester found that this made a gate of scale 1,000 count as small, and the build as much finer. The floor now stays under the sines of such gates.

**Cost.** That build, which can be the largest of the run. Only a minimum with two parameters that have shown no slope pays it.

**Test.** `test_weak_terms_are_followed_behind_a_second_idle_parameter`, which was an expected failure, and now demands the true minimum.
