# A module whose path has `..` after a link is not checked

This bug is open, and no fix was tried.

**Found by** a model that wrote none of the code, trying to break the check of modules.

**How it shows.** `sys.path` has `link/..`, as with `../lib` beside a script in a linked folder. After an edit to a module from there, the resume goes on with status 0.

**Cause.** `os.path.abspath`, in `_modules._entry` and in the early hook, folds `link/..` as text. The result does not exist, so the entry is dropped.
Resolving the part up to the last `..` first should mend it.

**Test.** `python/tests/test_linked_modules.py`, as an expected failure.
