# The files of a command were guessed

**Ended:** a job's files are [now one list](../a-job-is-a-list.md), to which `--input` and `--env` add. What follows is how it stood before.

**Found by** models that wrote none of the code, trying other spellings. The manual had listed imported modules as a limit.

**How it showed.** After an edit, a folder gave the old answer or a mixed one, with status 0, for `python -um solver`, `sh -c 'python -m solver'`, a quoted name with a space, `@run-10:30.txt`, and any imported module.

**Cause.** The launcher split the command's words at a list of separators, and knew one spelling of `-m`.

**Fix.** The guess at modules is deleted. When ranks join, the agent asks what they really have:

- the program and the shared libraries of its first rank, from `/proc`, but for the system's and hashferry's;
- the modules that this rank has imported, which the Python package lists then and at each later import, but for Python's own and hashferry's;
- the files named by every rank's real arguments and standard input, after any shell or wrapper.

The launch's own words are still read, since a wrapper may use a file that no rank is given. Every reading counts: any stretch between two bytes of punctuation that names a file. Code that is written after the ranks
have started is taken for generated. `sources` has version 2, and version 1 is read.

**Weighed and dropped.** Recording every file that Python opens would miss those read before the import, and all of C and Rust. It would take caches and logs for input. Tracing the ranks keeps debuggers out.

**What failed.** A model that tested the fix found ten cases.

| case | now |
| --- | --- |
| A kernel that each host compiles once ended the job at its first restart, and one written anew in each step stopped a resume. | The record says which files the job has made, and which it has made again. Hosts are not compared on the first kind, and the second is not checked. |
| A copy of the project was refused for an edit of the original. | Paths within the working folder are kept relative. |
| A library that is loaded after the join was missed. | Libraries are sought again before the first commit, and then every second. |
| So were a library's next version, and a module that became a package. | Names leave out versions and endings. |
| So was a module in a zip file. | The archive is listed. |
| A wrapper's new input was not recorded under `--accept-changes`. | It is. |
| A module that was edited between its import and the join passed for generated, and a resume gave a mixed answer. | The rank lists each file's size and times as it imports it. If the file has others by the join, the record keeps those, so a resume is refused. That at first refused a job which wrote the same bytes again, so a small file's digest is listed too. |
| So did one that was edited between its import and that of `hashferry`, which can be minutes in a script that prepares its input first. | The package installs a `.pth` file. In a rank it starts a finder that notes each module's stamp as it is imported, and that is removed at `hashferry`'s import. Modules that are loaded by their paths, and a package that is only on `PYTHONPATH`, [came later](W-an-edited-module-passed-for-generated.md). |
| A module that the job wrote again with the same bytes passed for generated, so an edit to it went unseen. | It keeps the stamp of its import. |

Nothing that is left at `hashferry`'s import tells an edit from a generated file. The time of access is moved by other ranks, an editor gives a new time of birth, and `-B` leaves no `.pyc` to ask.
At first the finder asked all other finders, and recursed without end with a hook that did the same. It now asks only Python's own and those of editable installs, and finds nothing itself.
An audit hook would see more than a finder, but cannot be removed, and slows every MPI program of the environment a little. One [was tried later, and undone](W-an-edited-module-passed-for-generated.md).

**Cost.** Each launch hashes that code once on each host. With numpy and `scipy.optimize`, a launch of about 1 s took 0.1 to 0.2 s more, in an unoptimised build, and `sources` had 163 KB. Upgrading a package that a solver imports now needs `--accept-changes`.

**Still unchecked.** Variables, folders, and data files that no argument names, such as the text for `exec(open(name).read())`: its code object names no file, and recording every file that is opened was dropped above.
They belong in the fingerprint. Modules that only other ranks of a machine import are [unchecked too](W-a-later-ranks-module-was-not-checked.md).

**Tests.** `python/tests/test_changed_modules.py`, `what_a_wrapper_runs_and_passes_on_is_checked_too` in `crates/cli/tests/end_to_end/changed_input.rs`, and the tests of `crates/agent/src/sources/names.rs` and `code.rs`.
