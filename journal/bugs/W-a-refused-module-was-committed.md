# What a refused module had computed was committed

**Found by** a model that wrote none of the code, launching a job from another checkout.

**How it showed.** A solver on several machines imported a changed module late, and was refused with "Undo that". After that was undone, about one launch in three resumed from a commit that the refused module had made, with status 0.

**Cause.** The machine refused only when it was to write the commit's record. It had voted by then, the others wrote theirs, and the next launch took that commit.

**Fix.** The code that a rank has loaded is judged as its cut arrives. A refused cut is neither stored nor copied, so nobody can vote for it.

**Cost.** One comparison with the record at a cut that follows new code.

**Test.** `test_nothing_that_a_refused_module_has_made_is_committed`, in `python/tests/test_changed_modules.py`. It is a race, and failed in two runs of three without the fix.
