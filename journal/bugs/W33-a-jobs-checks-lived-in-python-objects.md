# A job's checks lived in Python objects

**Found by** models that wrote none of the code, testing the connectors and the manual's caveats in 0.3.0.

**How it showed.** All of these ended with status 0.

- A job with a `noise_factor` was saved, or taken from `Objective.fields`. `minimize` then reached -34.8 at a factor of -62, where the ground state has -3.49.
- A saved transpiled job gained an `initial_state`, and gave 0.921, `exact`, for -0.921.
- An `Objective` ran a gate whose parameter did not exist, and a file that gave a field twice. `solve` refuses both.
- `Objective.add` took a generator whose strings did not commute, if they were spelt `x0` or `X0 I1`.

**The cause.** What the converter knew hung on subclasses of `int`, `list` and `dict`, which JSON drops. And an `Objective` read the job with Python's `json`, and padded it, before the launcher saw it. So there were two readers, and two spellings of a string.

**The fix.** The converter writes what it knows into the job, as fields named `converted`. The launcher's reader makes every check, on files, `grow` lines and `build` lines. The Python package links that same reader, and calls it on a job as it was given, and on a generator's strings.
`_start.py` and `_qiskit_series.py` are gone. A `build` line with `absorb` and no `gates`, which was ignored, is refused.

**Options.**

| option | why not |
| --- | --- |
| Hold every parameter that only scales rates | It needs no note, but an `Objective` could then no longer fit rates, and it mends nothing else. |
| A digest of the circuit's own gates in one field | A step that equals the circuit cannot be told from it, and an edited angle would turn the checks off. Marks on the first and the last gate have neither fault. |
| The table of instructions as a field of the job | It would outlive a list of gates that the user has replaced. It lies on the first gate instead, so a plain circuit's job has no new field at its top. |

**A wrong guess.** The check of `values_of_last` asks whether instructions are in the order that Qiskit's passes leave, and used to ask Qiskit. My first port took the least ready instruction each time, and agreed with Qiskit on 182 of 300 drawn circuits.
Each qubit's input is a node of that sort too. With those it agrees on all 300, under Qiskit 2.0.0 and 2.6.3.

**What the first form broke.** A model that wrote none of it found three regressions. Each came from a mark that an ordinary edit removes or repeats.

| edit | got | now |
| --- | --- | --- |
| The first or last gate is dropped, and an `Objective` gains a gate | It landed on other qubits: 0.921 for 0.622 | An `Objective` marks the ends of its list again. A `build` line with no marks counts as a step at both ends. |
| The job is copied by its old fields, or its gates are replaced | The notes were gone, and a step's rates were tied to an angle | The first gate has a copy of the job's notes. A converted rate may never share its parameter with an angle. |
| Another job's gates follow | Their first mark was taken for this job's, and a sound job was refused | A first mark counts only if its notes are the job's. |

**Tests.** `python/tests/test_ways_in.py`, whose first 15 cases all fail on 0.3.0, and `a_build_line_takes_absorb_only_with_gates`.

**Cost.** A converted job of 39,800 gates takes 1.60 MB for 1.35. Converting it takes the same 0.3 s, or 0.41 s for 0.34 if a field such as `initial_state` has it read at once. State folders keep their names.
A file that 0.3.0 saved has no notes, and nothing can restore them. An `Objective` of a converted job names its folder by the job's text, and so builds once more in a `dir` of 0.3.0.
`qiskit.job` refuses a conflict at once only if the job is otherwise complete; if not, the launch does.
