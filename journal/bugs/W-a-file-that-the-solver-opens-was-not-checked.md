# A file that the solver opens was not checked

**How it showed.** A solver called `open("params")`, and was stopped. After an edit it resumed, and gave a mixed answer with status 0. The README called that a limit.
So it did after a change to a child's shell script, a static child or a library that had been closed again. A review of the assumptions about outside systems found four more:

| case | what happened |
| --- | --- |
| The package is only on `PYTHONPATH`. | Python reads no `.pth` file there, so no listener ran. A job gave 406, where its two versions give 10 and 1,000. |
| Python 3.15 | It has no `__cached__`, so stale bytecode passed for its source: 34 for 10 or 70. |
| An input's folder is swapped and put back, on FUSE or GPFS. | The folder's times did not show the rename: 109 for 10. |
| An automounter mounts an input's disk again. | The device's number was part of the stamp, so a sound job stopped with 2. |

**Cause.** The list was guessed from arguments, times and imports. Nothing saw what a rank opened.

**Fix.** [A tracer records the opens](../the-files-that-a-job-opens.md), which has the options that were tried and the cost. Each later open is held against the list, so a swapped folder shows wherever it is read.
The cache of a module is found by `__spec__.cached`. A file that differs only in the numbers of its disk and inode is hashed again.

**Wrong guesses on the way.**

- Holding a look to its outcome would have refused every job that polls for a flag.
- Drafts of `World::write` were first held to their bytes like any file of the job's. The library opens each to sync it, and that refused a sound job in five of eight runs. They are no longer logged.
- `World::write` looks at its file, commits, and only then renames. The independent check's `edits` found that a stop in between made the file one that "has appeared". The rank now announces it first, and each launch tells all hosts what each has written since the commit.
- A file behind a link of the job's was listed by its real path alone, so a wrapper could turn the link unseen. Such a link now counts like a wrapper's copy. A tester found that, and a generated module in a new temporary folder, both of which `6feeafd2` had refused.
- Logging only a file's first write would have hidden from the next attempt that the job had written it since the commit.

**Tests.** `opened_files.rs` and `test_opened_files.py` are new. Ten expected failures became ordinary tests, and two of clocks went with the code that they tested.
The stale bytecode was run by hand on 3.15.1, which CI lacks.
