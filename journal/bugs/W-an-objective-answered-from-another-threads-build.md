# An `Objective` answered from another thread's build, and let the noise go negative

**Found by** a model that used only the manual, on a lattice Schwinger model that it held against a state vector.

| how it showed | cause | fix |
| --- | --- | --- |
| From four threads, values were off by up to 0.14, and under `jax.pmap` by 0.03. From one they were off by 2e-5. Nothing warned. | A thread built at its point, and another built elsewhere before the first had asked again. That second answer's growth is not looked at. | A lock covers the build and its answer. |
| ADAPT on a job with a `noise_factor` ended at -14.55, where the ground state has -3.50. | The optimiser took the factor to -45. [`minimize` holds it](W18-a-noise-factor-and-joined-gates-meant-something-else.md), and `Objective` did not. | Its slope is 0, and a call that moves it is refused. `evaluate` takes any factor. |
| Within `with jax.enable_x64(True)`, a large compiled function failed for a wrong dtype. | JAX ran the callback on a thread without that setting, which rounds its arguments and results to 32 bits. | Numbers travel as bytes. |

`minimize` puts the factor back at each point. An `Objective` cannot: a caller who asks for twice the noise would get the value at the job's own.

**Two wrong tries.** JAX takes the slope of bytes for 0, so `jax.hessian` gave zeros where it had raised an error. A custom rule that raised one mended that, but JAX drops such rules within `scan`, and gave a wrong number there.
The callback now takes the point itself too, and so JAX's own refusal holds. Nine ways to a second derivative all raise it.

**Tests.** In `test_objective.py`: `test_each_thread_*`, `test_an_optimiser_leaves_*` and `test_jax_keeps_64_bits_*`. All three failed before.

## What held in the same trial

- The Estimator's `stds` covered the truth for all 392 values: four circuits of 10 qubits, seven observables and seven settings, with and without noise.
- `--fit --tolerance` covered the truth at each estimated rung of a 12-qubit quench, and gave the same bits after kills. It ended short of its tolerance with no warning, and now gives one.
- ADAPT's slopes and values were right at both ends, with noise, kills and a budget of 5 MiB. So were `PauliJob.connect` and `ask`, through kills of ranks and of the launcher.
- Job files, host files, points and OpenQASM were each written again in 11 to 32 ways, as editors and other programs save them. None was misread. A `for` loop of OpenQASM 3 that chose qubits was refused with no line or cause, and now has both.

## Several hosts

Another model found that an `Objective` was refused there as another job. It pads the parameters and sets `takes_gates`, while the other hosts run the user's file.
It now runs the job as it is where the options or `srun` name other hosts, and refuses to add gates. So ADAPT stays on one host. A padded file for the others would allow it, but every user would have to make one; that was not built.
The test is `test_it_builds_again_on_several_hosts_*`.
