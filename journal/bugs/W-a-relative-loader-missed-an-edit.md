# A module that was loaded by a relative path was not checked

**Ended:** code that is newer than its rank, or whose path no longer leads to it, [is now refused](../a-job-is-a-list.md). What follows is how it stood before.

**Fixed**, but not with the package only on `PYTHONPATH`.

**Found by** a model that wrote none of the code, testing [the check of modules that are loaded by their paths](W-an-edited-module-passed-for-generated.md).

**How it showed.** A program loaded `lib/m.py` with `SourceFileLoader`, changed its folder, and then imported `hashferry`. After an edit to the module, a resume mixed old and new results, with status 0.

**Cause.** The early hook kept the path as it was given. By the time that modules were listed, it led nowhere.

**Fix.** The hook makes the path absolute as the module is loaded. It costs nothing.

The hook needs the package to be installed. With it only on `PYTHONPATH`, such a module is still missed, since nothing keeps a process's earlier folders.

**A failed attempt.** A relative path that led nowhere was looked up in the folder of the parent process. That caught the simple case. But after a wrapper's `cd` it took an unrelated file for the module, and refused a sound job,
as a model that had not written it found. It was undone, and `test_a_namesake_in_the_launch_folder_is_not_taken_for_a_module` keeps that case.

**Tests.** `test_a_module_that_is_loaded_by_a_relative_path_is_checked_after_a_change_of_folder` in `python/tests/test_changed_modules.py` fails without the fix. Its cases on `PYTHONPATH` are expected failures.
