# A solver's own safe points beside a propagator barred a resume

**Found by** a model that wrote none of the code, testing the bindings.

**How it showed.** An optimiser saves its point by `safe_point` beside a `Propagator`. That runs well, but after one kill every launch ends with 1: the point was never saved.

**Cause.** A cut holds only the regions of the safe point at which it falls. The propagator used the solver's own calls, so nothing could tell the two apart.

**Fix.** An engine says that it owns the safe points, and passes them through calls of its own. The solver's are then refused, in the first run. The other order was refused already.
A stuck folder opens once the safe points are removed and the change is accepted.

**What it cost.** One comparison at a solver's own safe point.

**Test.** The case `safe_point_beside_a_propagator` in `python/tests/solvers/cases.py`.
