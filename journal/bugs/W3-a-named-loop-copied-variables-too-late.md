# A `break` from a named loop lost a freed variable

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** A function declared a total, set `steps = world.steps(100)`, left the loop by `break`, and returned the total. After a later checkpoint and one kill it returned 0 for 8, with status 0.
If it halved the total after the loop, it returned 2 for 4. `94b79f1` was wrong too.

**Cause.** Variables are [copied as a section ends](W3-a-freed-variable-showed-its-first-value.md), and a named loop ends only when it is dropped or another section begins. By then the variable had been freed, or changed by code that a resumed run repeats.

**Fix.** The copies are made at the `break`, and not again at the late end. A loop that is ended by `stop()` still copies there, since what comes before that is part of its step.

**Cost.** One more copy for each `break` after which the loop goes on, or is stopped.

**Test.** The case `named_loops_are_left_by_break` gives 4, 2, 2 for 8, 4, 4 without the fix. The finder's program is now right.
