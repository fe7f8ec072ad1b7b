# The Estimator was no drop-in, and some sound inputs were refused

**Found by** a model that tried the package as a new user would.

**How it showed.** The manual said that any Estimator code runs. These did not:

| input | cause | fix |
| --- | --- | --- |
| `LinCombEstimatorGradient` | It reads `default_precision`, which the interface does not promise. | The Estimator has one. |
| `zz_feature_map` | Angles were converted once for all points, so they had to be linear. | A circuit that cannot be is converted at each point. |
| `TrotterQRTE` | Its evolution gates look like those with no chosen formula, which a job refuses. | The Estimator takes the Lie-Trotter step, and warns. |
| a saved or copied model | The Estimator held a lock and its ranks. | A copy starts its own. |
| `phase_damping_error` | Only errors that are made of Pauli gates were read. | Any other is read from its chi matrix, which must be diagonal. |
| PennyLane's and Cirq's files | They hold `gphase` in OpenQASM 2, and `sxdg` in 3. | `load` takes both. |
| `grow` with a gradient | It said "expected a list, found an object". | It names the cause, and `Objective`. |

**Weighed and dropped.** A fine product formula, to match the exact exponential of `StatevectorEstimator`. It would multiply the gates of a wide circuit, and `TrotterQRTE` means one step.

**Siblings.** 30 uses of qiskit-algorithms and qiskit-machine-learning now agree with `StatevectorEstimator`: 27 within 1e-10, and three that evolve in time within 4e-4. So do 319 files that PennyLane 0.45 and Cirq 1.7 wrote, with those programs' own states.
`openfermion>=1.6` allowed 1.6.0, which cannot be installed beside numpy 1.26 on Python 3.11. The bound is now 1.6.1, and `python/oldest.sh` tests every lower bound.

**Cost.** None for a circuit that was accepted before.

**Tests.** `python/tests/test_qiskit_algorithms.py`, the last three of `test_estimator.py`, and `test_a_pauli_channel_may_be_written_with_any_matrices`.
