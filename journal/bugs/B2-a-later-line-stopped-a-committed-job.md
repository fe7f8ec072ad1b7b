# A later line, or a later point of its own, stopped a committed job for memory

**Found by** a model that wrote none of the code, testing memory. The manual had both as exceptions to the fifth promise.

**How it showed.** A `build` line, a `grow` line, or a checked point that outgrew the budget ended a serving job with status 3, and later lines got no reply.
A job with no gradient said `committed round` from its first cut, and could then stop at any of its own points.

**Cause.** Any rank that ran out of memory ended the launch. A job with no gradient had no trial.

**Fix.** A job's own points are now its trial, so nothing is reported as committed until all have fitted. Once it serves, a rank knows which request it works
on, and names that when memory runs out. The leader starts another attempt, through nobody's fault, and the launcher settles that request with an error. Since the rank names
it, a late or repeated report cannot hit another line. The launcher waits for a `build` line's reply before it makes later requests, since each names its build. After
a step is refused, so are later steps until `{"steps": N}`: they may be meant to follow it, and a file that skipped one would bind its folder to another circuit. `PauliJob` raises
`BudgetError`, and sends that line itself.

**What cannot be known at the start.** A line that has not been sent has no size. Two drivers may send the same job and the same first lines, and then a small build or one larger
than any budget. A refusal at the start would turn away the first, so the second can only be refused at its line.

**Cost.** A refused line starts the ranks again. Its work is saved like any other, so if it lasted to a commit, the earlier build or terms must be made again. Cuts no
longer come sooner near the budget while a request runs. A job with no gradient that is not served logs `count saved` where it logged `committed round`.

**Tests.** `crates/cli/tests/end_to_end/memory/lines.rs`, and two in `python/tests/test_rebuild.py`.

**Weighed and dropped.** Leaving a line's work unsaved would keep the earlier build, but a crash would then lose a whole build, and a long one might never end.
