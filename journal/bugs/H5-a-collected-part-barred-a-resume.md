# A part that Python's collector had freed barred every resume

**Found by** a model that wrote none of the code, testing Python solvers through kills. `94b79f1` has it too.

**How it showed.** An object held a `Variable` and one of its own bound methods, and went out of use. After a kill, every launch failed with
`"count" was never saved: the commit has ["total"]`. If the name was used again, it failed with `"count" is declared twice`.

**Cause.** Only the collector frees a cycle. In the first run it did so within a later step. The resumed run skipped that step, and so still had the part.

**Fix.** Before either refusal, the library asks the binding to collect garbage, and looks again. That frees only what the solver cannot reach, and the checks themselves
are as strict as before. The parts of the commit are held through the collection on arrival, since it may have other garbage that the first run had not yet collected.

**Cost.** One full collection where the job would otherwise have been refused, even after `gc.disable()`.

**What is left.** By the code, the reverse is still refused: garbage that the commit has, and that a resumed run collects before it arrives. No test shows that.
A `gc.collect()` right after the object's last use avoids it. A part that [the solver itself frees within a step](H5-a-part-freed-within-a-step-bars-a-resume.md) is open too.

**Tests.** The three `collected` cases of `python/tests/test_freed_parts.py`, through restarts and a resize. All fail without the fix.
