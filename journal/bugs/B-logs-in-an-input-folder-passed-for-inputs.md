# Logs in an input folder passed for inputs

**Fixed** for a launch's own output. The attempt for earlier launches' logs failed.

**Found by** two models that wrote none of the code, testing the check of inputs.

**How it showed.** `--input case > case/out` stopped with 2 once a rank printed. A resume with a new log, as under Slurm, is refused for the old one.

**Cause.** Only this launch's standard error was left out.

**Fix.** Standard output is left out too. The list names both, so that a later launch may find them empty.

**What failed.** At first, a file of such a name was never checked again. Another model put data in its place, and got a mixed answer. A log grows after the last commit, so no stored hash or time can tell the two apart. That part was undone.

**Cost.** One entry for each such log.

**Tests.** `test_an_input_folder_may_hold_the_launchs_log_but_no_data_in_its_place` and the one after it.
