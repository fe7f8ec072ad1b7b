# Of two files with one relative name, the second was not checked

**Ended:** a module [now goes by its name](../a-job-is-a-list.md) in `sys.modules`. A file that is only run by its path is checked if `--input` names it. What follows is how it stood before.

**Fixed.**

**Found by** a model that wrote none of the code, testing the Python package.

**How it showed.** A solver went into each case's folder and called `runpy.run_path("params.py")`. After an edit to the second file, a resume went on with status 0.

**Cause.** The list of modules left out names that it had seen, before it made them absolute.

**Fix.** A relative name counts once in each working folder.

**Cost.** A call of `getcwd` whenever code with a relative name is run.

**Test.** `test_one_relative_name_is_checked_in_each_folder`, in `python/tests/test_changed_modules.py`, fails without the fix.

**Still open.** A tester of the fix, a model that wrote none of the code, found a needless refusal. Code that was compiled under a name such as `formula` is run again after a `chdir`, and a data file of that name there is checked as its source.
Nothing tells that from `runpy.run_path`, so the fix stays. `test_a_data_file_that_has_the_name_of_compiled_code_is_not_checked` is an expected failure.

**The fix swallowed timeouts, now fixed.** Another such tester ran `eval` in a loop until an alarm's handler raised `TimeoutError`. The test for a listed file had moved into the block that ignores `OSError`, so the loop never ended.
A listed file now returns before that block, and an `OSError` with no number passes through it. `test_nor_is_it_once_hashferry_is_imported`, in `python/tests/test_early_hook.py`, fails without that.
Letting it through the looks at a new file too was tried and dropped: an import then failed while `open` or `os.stat` was mocked to raise. [That part is open](H-the-hook-swallowed-a-timeout.md).
