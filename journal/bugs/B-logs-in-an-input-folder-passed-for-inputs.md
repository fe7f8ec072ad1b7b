# Logs in an input folder passed for inputs

**Fixed**, for launches that have committed or finished.

**Found by** two models that wrote none of the code, testing the check of inputs.

**How it showed.** `--input case > case/out` stopped with 2 once a rank printed. A resume with a new log, as under Slurm, was refused for the old one.

**Cause.** Only this launch's standard error was left out, and the list did not say which file that had been.

**Fix.** Standard output is left out too, and the list names both among the files that the job writes. A file that the user names, or that was listed with any bytes, stays an input.

**Cost.** One entry for each such log.

**Tests.** `test_an_input_folder_may_hold_the_logs_of_earlier_launches` and the one after it.

**Still refused.** The log of a launch that stored nothing.
