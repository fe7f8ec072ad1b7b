# An objective for any optimiser

SciPy took one build of `efficient_su2(12)` to −15.84, where the ground state is −14.93 and that point's true energy −14.22. ADAPT needed a loop of the user's own, with two new jobs a round.

## Building again

`Objective` replays each point, and builds there if its [growth](noticing-a-stale-build.md) is over 3. On that ansatz, plain L-BFGS then ends within 0.0004, 0.0002 and 0.0007 of its point's true energy, from three starts, after 3 to 6 builds.

The value steps at each build, and L-BFGS often ends there. Two remedies were tried, on the same three starts:

| way | true energy at the end | the reported value is off by |
| --- | --- | --- |
| as it is | −14.592, −14.566, −14.571 | 0.0004, 0.0002, 0.0007 |
| the step is faded out, over half the distance between two builds | −14.598, −14.582, −14.591 | 0.005, 0.014, 0.005 |
| the same, over the whole distance | −14.597, −14.590, −14.591 | 0.005, 0.009, 0.016 |
| the optimiser is started again, up to four times | −14.609, −14.589, −14.585 | 0.002, 0.0001, 0.0005 |

Fading gains no more than starting again, and reports values that are known to be wrong. So the values stay as the builds give them, and the manual says to start again.

## Other gates on the same ranks

A `build` line may bring `gates`. Every request already names its build, so it carries the circuit too, and ranks read that from the file of requests. No commit holds anything new, and a restart needs no special case.
The cost is the circuit's bytes in every request.

Stored rows have one width, so the count of parameters cannot change. The objective starts its job with 1,024 spare ones. A pool's slopes are the gradient of a build that has the whole pool at angle 0, at either end.

**A wrong guess.** The launcher was thought to hold the job, but it drops the observable to save memory. The first version thus built an empty circuit, and called its value of 0 exact. A test against a state vector showed it.
Jobs now say `takes_gates`, which keeps the observable and gives keys room for all qubits. That also removed a refusal of gates outside the first light cone.

## ADAPT on H6

| cut-off | outcome |
| --- | --- |
| 1e-5 | From the 15th operator on, L-BFGS takes 20 steps a round and follows the build's gaps. Replays were up to 9 mHa too low at growths of 0.5 to 2.6. The true energy stalled 11 mHa above full CI. |
| 3e-7 | 48 operators, 149 builds and 75 s on four cores. It ends 1.18 mHa above full CI by a state vector, and passes 1.6 mHa at the 46th operator. |

So growth is no guard for an optimiser that works at the level of the build's own error. A round takes about three builds: the pool, the new gate, and one as its angle leaves 0.
