# A module that was loaded by a relative path was not checked

**Fixed**, but for one case with the package only on `PYTHONPATH`.

**Found by** a model that wrote none of the code, testing [the check of modules that are loaded by their paths](W-an-edited-module-passed-for-generated.md).

**How it showed.** A program loaded `lib/m.py` with `SourceFileLoader`, changed its folder, and then imported `hashferry`. After an edit to the module, a resume mixed old and new results, with status 0.

**Cause.** The early hook kept the path as it was given. By the time that modules were listed, it led nowhere.

**Fix.** The hook makes the path absolute as the module is loaded. It costs nothing.

The hook needs the package to be installed. With it only on `PYTHONPATH`, a relative path that leads nowhere is looked up in the folder of the parent process, where the rank started. That only adds files to the check.

**Still open.** There, a module that was loaded in any other folder is missed, and so is one whose path also leads to a file in the new folder. Nothing keeps a process's earlier folders.

**Tests.** `test_a_module_that_is_loaded_by_a_relative_path_is_checked_after_a_change_of_folder` in `python/tests/test_changed_modules.py` fails without either part of the fix. Its last case is an expected failure.
