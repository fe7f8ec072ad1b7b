# The tracer took a user's code for another's

**How it showed.** In [a second check](../the-files-that-a-job-opens.md#a-second-models-check) of the tracer, edited code resumed with status 0, where the check before it had refused.

| the code | cause | fix |
| --- | --- | --- |
| lay anywhere below a folder with an `os.py` | That file was the sign of Python's own library. | The sign is `_sitebuiltins.py`. |
| lay below `/var`, `/run` or `/usr/share`, as in a service's home | All there counted as the system's. The earlier check had left out only `/lib` and `/usr/lib`. | Libraries and modules count there. |
| was an archive or bytecode in `.cache`, or lay behind a link into it | The exception for caches went by the real name's end. Tools that link into a cache name files by their hashes. | It goes by the path that the rank gives, and holds for no program or module. |
| lay in `old.unfinished`, `libpython3` or `a.egg-info-old` | Parts of names were matched too loosely. | A folder of drafts must have its token, and the others their next character. |
| was looked at just as the disk failed once | The tracer took `ESTALE` for absence, so Python's cache seemed to have no source. A file opened with `r+` passed so too. | It tries again, and then ends the attempt. |

No test had shown the last, since the tests of failed looks reached only the agent once ranks had a tracer. The new one attaches `strace` to the tracer, and fails each of its looks in turn.

**Beside those,** a file read through `/proc/self/cwd` was not seen. And a sound job that ran `git describe --dirty` stopped with 2, since git reads its index and then writes it. Any commit to the repository did the same. Data in `.git` now counts like a cache's.

**Options.** Dropping the exception for `.cache` would also cover a script there whose name has no end. But caches of fonts are read and then rewritten, so it stays.
Code in `/usr/bin` stays the system's. None of these was timed, since the fixes add no system call to a look that succeeds.

**Tests.** In `test_opened_files.py`: `test_no_name_near_a_module_*`, `test_code_in_a_cache_*`, `test_code_among_the_systems_data_*` and `test_a_solver_may_ask_git_*`. In `test_failed_looks.py`: `test_a_failed_look_of_a_ranks_tracer_*`. Each failed before.

## The last two

**Code that no name shows.** An open does not say whether a file will be run. So the tracer reads the first 512 bytes of a file in `.cache`. It counts the file if that starts with `#!` or as ELF does,
or if Python reads it, it has no zero byte, and it does not start as JSON, XML or a pickle does. Modules and libraries in `/etc` count as those in `/var` do, but for `/etc/python*`, where Debian keeps `sitecustomize.py`.

| option | why not |
| --- | --- |
| Count all text in `.cache`. | Any tool that keeps counters there as text would stop a job. |
| Count text in `.git` or `/etc` too. | Python's libraries read `HEAD` and `mime.types`, which change for other reasons. |
| Bring back Python's audit hook. | It would be exact, but it runs at every audited event of every rank. It was not built. |

The rule was a guess, erred both ways, and has [made way for the hook](W-names-flags-and-scripts-went-unseen.md). A script that starts with `[` passes, and a Python tool that reads and then rewrites old plain text in `.cache` needs `--output`. It costs a `stat`, an open and a read for each read in a cache, which was not timed.

**A swapped folder with no tracer.** The check of the folders and links on an input's way had gone with the other guesses from times. It is back, only under `--inputs-named`.
It used to excuse every FUSE folder with no time of birth as an overlay's new copy. Now the table of mounts must show an overlay. That part has no test, and was not run on FUSE.
A rename on another host still passes if it sets the folder's `mtime`, as GPFS is reported to, or if a new file there hides it.

**Tests.** Four more forms of `test_code_in_a_cache_*`, one of `test_code_among_the_systems_data_*` and six of `test_a_folder_that_is_swapped_*` failed before. `test_a_tool_may_read_its_data_*` holds the other side.
