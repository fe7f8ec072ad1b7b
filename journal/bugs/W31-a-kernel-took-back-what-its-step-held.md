# A kernel took back what its step held

**Found by** a model that wrote none of the code, testing solvers of one's own in 0.3.0.

**How it showed.** A Python step took `angles = point.value`, ran a pass of a `KernelPairing`, and changed `angles` in place. The gradient descent returned its starting point, with status 0 and no fault. A step that held a column's `.values` during the pass ended with `a view outlives its step`.

**The cause.** After each call of a kernel, the binding took back all that had been lent. That is right for a `PairTape`, whose steps are the library's. A pairing runs within the solver's step, so the step's own objects became orphans, on just those ranks where the kernel was called.

**The fix.** Whoever opens a step takes back at its end, and nobody else. The other two places that take back, `AddTape.finish` and a tape's fetched arrays, run only in a tape's own steps.

**Test.** `test_a_pass_of_a_pairing_leaves_a_step_what_it_holds`.

**Cost.** None. A kernel that reads a variable now gets one copy for the step, and not one for each call.
