# An edited module passed for generated

**Ended:** the user [now names](../a-job-is-a-list.md) what a job writes, with `--output`, so nothing guesses who wrote a file. What follows is how it stood before.

**Fixed**, but for the two cases under "What stays".

**Found by** a model that wrote none of the code, testing [the check of a rank's code](W9-the-files-of-a-command-were-guessed.md). The model that fixed it found the last two cases in the code.

**How it showed.** A resume ran other code than its commit came from, with status 0, if a module

1. was edited between its loading and the import of `hashferry`, and was loaded by its path, or the package was only on `PYTHONPATH`;
2. was loaded by its path before that import and not put into `sys.modules`, whenever it was edited;
3. was edited after the ranks of the resume had started, and before they loaded it.

**Cause.** Whatever was written after the ranks had started passed for generated, unless a finder had seen its import. Only `sys.modules` was listed.

**Fix.** Three rules, none of which lets through anything that was refused before.

- Until the package is imported, its `.pth` file also wraps `SourceFileLoader.get_code`, which sees loading by a path. Unlike an audit hook, that can be removed. It notes the script too.
  Where no `.pth` file is read, the collector's list of objects gives the modules that are not in `sys.modules`.
- If nothing saw a module being loaded, and it was written after the ranks had started, the record says that its bytes are unknown. Only an attempt that writes it anew, or `--accept-changes`, carries on.
  An extension is exempt while the kernel's maps show that it is still the file that was loaded. The mark is a digest of zeros, so the format stays.
- A file that the record has as the user's must keep its bytes, whenever it was written. That also refuses a program which a wrapper's `make` has built from edited sources, if the first launch found it built.

**Weighed and dropped.** Excusing a doubtful module that has the bytes on record would miss an edit that is undone just after the loading. Going by the time of change alone would refuse every restart of a wrapper
that stages its modules with `tar` or `rsync -a`, and stop the comparison of such files between hosts.

**Cost.** With the package only on `PYTHONPATH`, a source module that the job generates once and loads before `hashferry` stops the next restart with 2. The message says to import `hashferry` first, or to install it.
There, each rank also walks the collector's objects once. A resumed job that for the first time rebuilds, with other bytes, code that it had found ready needs `--accept-changes`.

**What stays.** With the package only on `PYTHONPATH`, a file with an older time, as from `mv`, can still replace a loaded module unseen before that import. And a file that `runpy.run_path` or `exec` has run by then
leaves no module to list. That holds for the installed package too, and for a zip application. Text that is given to `exec` with no file's name is data, like any file that no argument names.

**A failed attempt.** The `.pth` file was made to add an audit hook that noted such files. It caught the edit, and was undone when a model that had not written it found four new bugs. The hook swallowed an exception from
a signal handler, and slowed `eval` from 0.2 to 8 µs, even in MPI programs that never import `hashferry`. A file that the job ran and then wrote barred a resume. Ranks' own `params.0.py` and `params.1.py` got one name, so like hosts were refused.
And a run file [took a module's name](W-a-run-file-took-a-modules-name.md). It also missed a zip application, and a file that `find_spec` had found. `python/tests/test_early_hook.py` keeps the four cases.

**Tests.** In `python/tests/test_changed_modules.py`, `test_one_edit_before_the_package_is_imported_is_refused_however_both_are_loaded` and the two after it fail without the fix. The four that follow hold generated code
to its promise, and the expected failures show what stays. `a_module_in_doubt_is_refused_though_it_is_written_once_more` is in `crates/agent/src/sources/code.rs`.
