# An `Objective` gave wrong slopes in silence

**Found by** models that wrote none of the code, testing the connectors and the manual's caveats in 0.3.0.

**How it showed.** From angles of π/2, SciPy reported success at its start, where the true gradient has a norm of 1. Behind a block and its inverse, a slope was -0.409 for -0.158.
Under `max_weight`, a search ended 1.4 below the ground state, and another job gave -0.002 for 0.456. A build at 1.57 was never replaced, however far its point moved. A `PauliJob` would have warned each time.

**Cause.** An `Objective` built at the very point, where terms can cancel. It asked for no errors, took a missing growth for 1, and shared the class with which `minimize` hides the warning of a cosine of 0.

**Fix.** It [builds beside the point](../slopes-where-terms-cancel.md). It builds again if a cosine has tripled, an angle has moved by 0.5 or the probe refutes a replay, since growth can be blind to those. It reads the errors at each build and after every move of 0.05, and gives each kind of warning once.
The gradient that `minimize` returns also comes from a build beside its point.

Under a weight limit alone the search still ends where truncation leads it, since every build has the same pairs. It now says so.

**A wrong guess.** I first read a new build's errors at the caller's point. A build with an angle of 0 that drops nothing is blind, so that point counted as strayed, and right slopes got a warning. They are now read at the build's own point, whose pass the growth needs anyway.

**Tests.** Seven of `python/tests/test_special_points.py` fail on 0.3.0. The other two, of parameters' numbers and of a build that does not fit, fail on the fix's first form.

**Cost.** On 33 drawn searches, 1.6 times the builds and 1.1 to 1.7 times the time. Where terms cancel, a build has about twice the pairs, and far more if all angles are quarter turns. `evaluate` takes a build of its own even at the first point, and `minimize` one more at its end.
Values differ within the truncation from those of a `PauliJob` at the same point. A `dir` of 0.3.0 is built in once more.
