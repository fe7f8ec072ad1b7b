# A module whose import a signal handler has interrupted is not checked

**Ended:** ranks [now report their code](../a-job-is-a-list.md) from `sys.modules`, with no hook in Python's start and no search of the heap. What follows is how it stood before.

**Fixed**, but for a `ValueError` or an `OSError` with a number. Those cannot be told from the errors of the listing itself, so they are swallowed, and the import goes on unlisted.

**Found by** a model that was reviewing a fix to the list of modules.

**How it showed.** An alarm's handler raised while the rank listed a module, and the solver imported it again. After an edit, a resume mixed both versions with status 0.

**Cause.** `add`, in `python/hashferry/_modules.py`, marked a file as listed before it wrote the entry.

**Fix.** An exception takes the mark away again.

**Cost.** A file whose entry cannot be written is tried again each time that it runs.

**Test.** `test_a_module_is_checked_if_its_first_import_was_interrupted`, in `python/tests/test_early_hook.py`, failed before the fix. Its case of `ValueError` is an expected failure.
