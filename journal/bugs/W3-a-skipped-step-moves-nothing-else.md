# A skipped step neither returns nor moves another iterator

**Ended:** a Python step is [now a function](../python-steps.md), so nothing has to tell how a loop was left. What follows is how it stood before.

This bug is open.

**Found by** a model that wrote none of the code, testing Python solvers through kills. `94b79f1` has it too.

**How it showed.** A function returns "converged" from within a loop of steps, and "gave up" after it. A resumed run skips the finished loop, and publishes "gave up".
And `zip(world.steps(3), batches)` pairs step 1 with the first batch after a resume. A second model found that the `else` of a loop that was left by `break` runs too.
All end with status 0. The manual showed `return` and `zip`, and warned of neither.

**Cause.** Where a function stands, and where an iterator stands, are state that nothing declares. C, C++ and Rust have the same hole.

**Why no resume can be right.** Which way a step leaves its loop, and what it returns, are worked out by that step from the state that it found. That state is gone, so the step cannot run again, and the library never sees
the value. So too for the other iterator: how far a step moves it is up to the step, and the library does not hold it.

**Why no refusal is exact.** Each wrong program has a twin that makes the same calls and writes the same commits, and that the manual promises to resume.

| language | wrong | its sound twin |
| --- | --- | --- |
| Python, `return` | publishes what was returned | stores that in a variable between steps, where a resume undoes the change |
| Python, `else` | sets a plain flag there | sets a variable there |
| Python, `zip` | pairs the steps with `batches` | pairs them with `batches[done.value:]`, or with a constant, after the same read of `done` |
| C | calls `hf_end_steps` and returns, or sets a flag | calls `hf_end_steps` after a `break` |
| Rust, C++ | its closure sets a captured flag or moves a captured iterator | its closure only ends the loop |

In C, C++ and Rust the library sees nothing but those calls. A closure there cannot return from its caller, and a loop has no `else`, so only ordinary undeclared variables are left. In Python the library can also read the code. That shows
a `return` or an `else`, but not whether its value reaches the result, which is undecidable.

**What was built.** A commit does not say that a loop was left early. [An attempt](../../experiments/skipped-exits-and-freed-variables) made it note a Python loop that was left for another place than its end, and refused to skip that.
`test-resume` gave:

| the program | today | with the refusal |
| --- | --- | --- |
| publishes what was returned | **wrong** | refused |
| stores it in a variable | right | refused |
| sets a plain flag in its `else` | **wrong** | refused |
| sets a variable there | right | refused |

A refused job is lost: the remedy adds a `once`, and a program with other sections cannot resume. The sound two follow the manual of `94b79f1`. To refuse in the first run would stop them with no fault at all. So it was taken out.
No refusal of `zip` was built.

**What was done.** The manual now says so, and shows the way round: put the function in a `once`, and index by the step. `test-resume` finds both mistakes.

**Tests.** `python/tests/test_skipped_steps.py` has all three as expected failures, both remedies, and the three sound twins.
