# A module whose import a signal handler has interrupted is not checked

**Open.**

**Found by** a model that was reviewing a fix to the list of modules.

**How it showed.** An alarm's handler raised while the rank listed a module, and the solver imported it again. After an edit, a resume mixed both versions with status 0.

**Cause.** `add`, in `python/hashferry/_modules.py`, marks a file as listed before it writes the entry. No fix was built.

**Test.** `test_a_module_is_checked_if_its_first_import_was_interrupted`, in `python/tests/test_early_hook.py`, is an expected failure.
