# A job could not run what it had written

**Fixed**, on the host that wrote it.

**Found by** a model that wrote none of the code, holding sound jobs of `396046d6` against [the listener](W20-code-that-python-ran-and-did-not-keep-was-not-listed.md).

**How it showed.** A job exited with 2 if it gave its own notes to `eval`, or a temporary copy of a script to `runpy`.

**Cause.** Every file that Python ran was code, and code that is newer than its rank stops the job.

**Fix.** The listener also hears which files a rank makes, truncates or renames into place. Those are the job's data, and its cuts name them for later attempts. If one is a copy of a file that the rank has read, that file is checked instead.
An imported module still needs `--output`, as in `396046d6`.

**What lost.** A time of birth would need no listener, but an editor's rename gives one too. Sending the names with the rank's reports is a race, since another rank may run the file first. So the agent reads the listener's memory file.

**Cost.** Up to 256 short hashes for each rank, and one look into `/proc` at each cut of a Python rank.

**Tests.** `test_all_ranks_may_evaluate_the_notes_of_one_and_again_on_resuming` and the one after it.

**Still stopped.** A job that runs a file which another host's rank or a program other than Python has written.

**A second look** by another model edited the default settings that a job had written, and got a mixed answer. A file that a rank has written once and has run now keeps its digest, which binds later launches. See `test_default_settings_*`.
