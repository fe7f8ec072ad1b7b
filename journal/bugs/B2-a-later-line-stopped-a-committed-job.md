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

A job with no gradient is still refused only when it reaches the point that does not fit, which may be its last. What has changed there is that it no longer claims to be
committed before that. It cannot be known sooner: which terms pass the cut-off depends on the coefficients after every gate, so the number of terms at a point is found by propagating at that
point, and that is all the work that such a job has. The only bound without it is to keep every term, which would refuse nearly all real jobs. Each finished point is saved, so a refusal costs no work.

**What testers found in the fix.** A file with a refused line exited with 0, which a batch script takes for success. It now fails at its end, with 1, since 3 says that nothing was committed.
A pipe whose only line was refused failed, which hid the `BudgetError` in Python. Under `--no-commit`, a job was on trial again after each refusal. A file that had grown on without a step
took a later line for that step when it was run again; a step's mark now says which of the file's lines made it. After a take-over, the job waited for the missing host; it now does so only
if the take-over has lowered the failing rank's budget, or the kernel has killed a rank. That also ends a job with 3 that outgrows its own `--memory` during a take-over, where it gave 75.

**Cost.** A refused line starts the ranks again. Its work is saved like any other, so if it lasted to a commit, the earlier build or terms must be made again. Cuts no
longer come sooner near the budget while a request runs. A line that is very near the budget may fit after a restart and not before, since new ranks hold less scratch. A job with no gradient that is not served logs `count saved` where it logged `committed round`.

**Tests.** `crates/cli/tests/end_to_end/memory/lines.rs`, `a_line_that_outgrows_the_given_budget_is_refused_while_a_host_is_away`, and two in `python/tests/test_rebuild.py`.

**Weighed and dropped.** Leaving a line's work unsaved would keep the earlier build, but a crash would then lose a whole build, and a long one might never end.
