# A part that Python's collector has freed bars every resume

**Ended:** the collector [no longer decides](../python-steps.md#the-collector) when a part is freed. What follows is how it stood before.

This bug is open.

**Found by** a model that wrote none of the code, testing Python solvers through kills. `94b79f1` has it too.

**How it showed.** An object held a `Variable` and one of its own bound methods, and went out of use. After a kill, every launch failed with
`"count" was never saved: the commit has ["total"]`. If the name was used again, it failed with `"count" is declared twice`.

**Cause.** Only the collector frees a cycle. In the first run it did so within a later step. The resumed run skipped that step, and so still had the part.

**What failed.** In `7ec361b`, the library asked the binding to collect garbage before either refusal. It held the commit's own parts until the next sweep, since the first run might not yet have
collected some of them. That mended these programs, and passed CI. But a model that had not written it found that the hold kept sound programs' parts alive. A variable that each step declares
then "outlived its step" after a resume, and a freed table kept its memory and broke the budget. That is plainer use than a cycle, so the fix was undone.

**What is left to try.** Hold only when a collection is really made, and let go on arrival of all that the solver still has.

**The way round.** Call `gc.collect()` between steps, right after the object's last use. A part that [the solver itself frees within a step](H5-a-part-freed-within-a-step-bars-a-resume.md) is open too.

**Tests.** The three `collected` cases of `python/tests/test_freed_parts.py` are expected failures, through restarts and a resize. `declared-in-each-step` guards against the failed fix.
