# Names, flags and scripts went unseen

**How it showed.** [The record of opens](../the-files-that-a-job-opens.md) left nine rows of changes under which a job resumed with status 0. One was a step back from `6feeafd2`, which had seen what Python runs in `.cache`, `.git` and `/etc`.

**Cause.** An open does not show what a file is for, a skipped step opens nothing, and a look that found an empty file or a folder was not kept.

## The rules

| change | rule |
| --- | --- |
| A script among a tool's or the system's data | Python says what it runs, through an audit hook. For `exec(open(path).read())` it gives the text's length and a remainder, and the tracer seeks those among the last 64 files that it has passed over. The guess from a file's first bytes is gone, but for `#!` and ELF. |
| A name in a listing | A host notes the names that its solver has listed, and compares them between launches. Python gives the pattern of a `glob`, and leaves out the listings of its imports. Other programs are seen at `opendir`. |
| An empty flag | A flag that a rank has looked for once, after its join, may not come or go between launches. Any second look makes it a signal, so the refusal comes at the job's end, before its result. |
| An empty file that is opened for both | It counts as looked at, and becomes the job's own if it grows while the job runs. |
| A wrapper's `cd`, `PATH` or `LD_LIBRARY_PATH` | Each rank's are stored. If they differ, the agent follows the new ones to each file of a finished step, which must have the same bytes. |
| A package or a compiled module that hides a source | The agent tries a module's forms in Python's order. |
| A restart that chooses other code by a flag | A restart may start in another way only if each look at its start finds what the commit's found, or the job's own work. |

The tracer now stops at `mkdir`, `rmdir` and `unlink` too. Otherwise a job that tidies up after its last commit would be refused for its own work.

## Options

| option | why not |
| --- | --- |
| Check all in `.cache` and `.git` like any other file. | Git's `HEAD` changes with each commit, and caches of fonts are read and then rewritten. Two tests of sound jobs have just that. |
| Keep the guess beside the hook. | It stopped a Python tool that keeps plain text in `.cache`, which `6feeafd2` ran. |
| Hold every folder that is opened. | Python lists each folder that it imports from, so a batch system's next log would refuse every Python job. |
| Refuse such a flag as the launch starts. | It was built, and refused 2 of 188 jobs of the tests. Both look between steps, and so look again when they resume. |
| Count a file in `/dev/shm` that is opened for both, unless the flags are those of `shm_open`. | It was built, and stopped a sound job under Open MPI, whose ranks open each other's segments with a plain `open`. |
| Follow every variable that names a folder. | `OLDPWD` and `TMPDIR` do, and lead no step anywhere. `--env` names the ones that do. |
| Take a file's digest when the job closes it. | Not built: see the fourth pair below. |

The study's 30 forms of change are now all refused, with relative paths, and the same 7 of its 11 sound jobs pass.

**Wrong guesses.** A program first counted as Python once it had sought an `__init__`. But Python lists `PYTHONPATH` before that, and a sound job was refused. It now goes by its program and its library too.
The expected failure for the restart made its flag with a child of the rank. That is the job's own cache by any rule, so the test now has somebody else make it.

**Cost.** The hook takes 0.3 µs for each audited event: a million calls of `id` took 0.33 to 0.37 s of CPU for 0.04 to 0.05 s. `copy.deepcopy`, which calls `id` for each object, took 0.12 to 0.16 s for 0.07 to 0.08 s.
`6feeafd2` had such a hook too. The new stops were not timed. A job that lists a folder of inputs is now refused for any new name there, even one that it would pass over.

## What stays, and why

In each pair the tracer sees the same calls, and the agent the same files. So a rule that refuses the first refuses the second.

| gives a wrong answer | is sound, and common |
| --- | --- |
| Each step, or the start, looks for `damping`, and the user makes it. | Each step looks for `STOP`, or the start for `RESTART`, and the batch script makes it. |
| A step counts the names in the working folder, or in one with its results, and a deck is added. | It seeks its last result there, and a log or a plot is added. |
| A step reads a deck in `.cache`, which is edited. | It reads a cache of fonts there, which another program writes again. |
| The job opens a file to write, closes it, and somebody edits it before the job reads it. | A shell opens it, copies the descriptor and closes the first. Its child writes, and exits with no `close`. Only a stop at each `write` would show more, at 10 µs each, and a write through a map makes no call. |
| Fortran opens a deck in `/dev/shm` for both, and it is edited. | MPI opens another process's segment so, which then changes. |
| A step has read `$CASE/deck`, and `CASE` now names another folder. | It has read that path by a constant, and `OLDPWD` now names another folder. |
| A listed folder is removed whole. | The project is staged in another folder at each launch. |
| With no tracer, another host swaps a folder and puts it back, and adds a file. | It only adds the file. |
| A byte of an input in memory is changed through a map, and changed back. | Nothing happens. |
| A file that an earlier release kept no record of is edited. | It had those bytes all along. |

Python's listings are not seen if it runs without the package, or if compiled code within it makes them. Its imports cannot then be told from them.

**Tests.** In `test_opened_files.py`: eight forms of `test_a_change_to_what_a_finished_step_*`, `test_what_python_runs_*`, `test_so_is_bytecode_*`, two forms of `test_code_among_the_systems_data_*`, `test_a_wrapper_may_not_lead_*`, `test_nor_may_another_form_*`
and one form of `test_a_tool_may_read_*`. In `test_changed_modules.py`: `test_a_restart_may_not_choose_*`. All 32 failed before. `test_a_name_may_come_*`, `test_what_the_job_has_done_to_a_name_*` and `test_memory_that_processes_share_*` hold the other side.

## Listings that Python's hook passed over

A second model later found more forms that resumed with status 0. Each of these is now a form of `test_a_change_to_what_a_finished_step_*`, and failed before.

| form | cause | rule |
| --- | --- | --- |
| `glob("run*/deck")` and `glob("**/*.dat")` in the working folder | Only a pattern in the last step was told. | The first step with a pattern is, and so is the one after `**`. |
| two `iglob`s of one folder, or one that is never used before a `listdir` | A folder had one waiting pattern, and any listing took it. | It has a set, which only a listing by `glob` takes. |
| `os.fwalk`, or a listing by descriptor | It had no path. | The tracer finds the folder behind the descriptor. |
| a listed file that becomes a folder, or the reverse | A listing gives each name's kind with no look, and only the name was kept. | A folder's name is kept with a slash. A link counts as what it leads to, so a project may be staged by links. |

Two others were left as having no fix: a new folder under `**` in the working folder, and a link that is only read. [Both had one](W-a-resolved-link-and-a-new-folder-went-unseen.md).
