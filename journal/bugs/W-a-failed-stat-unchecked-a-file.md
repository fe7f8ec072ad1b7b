# One failed `stat` left an input or a program unchecked for good

**Fixed.**

**Found by** a model that wrote none of the code, testing failed calls.

**How it showed.** One `stat` of a solver's input or program failed with `ESTALE`, and the launch went on. After an edit, the job resumed and gave a mix of both files, with status 0.
On a resume, such a failure gave "is gone" and status 2.

**Cause.** `Stamp::of` took every error for "no such file". At a launch the file was then left out of the record, and passed for one that the job had made. While the job ran, it passed for written.
A failed read recorded a file without its digest. The Python package dropped a module for any error.

**Fix.** Only an error that says that the path leads nowhere, or may not be followed, is absence. Any other is [tried again](H-a-failed-look-stops-a-sound-job.md), and then kept, in `sources/failure.rs`. The guard then writes no record, tells other machines nothing,
and ends the job with 75, naming the file. A failed look while a known file is watched counts as no news, so it stops no running job. The search of `PATH` and the listing of folders for a long command follow the same rule,
as does the reading of a rank's maps and list of modules, though no test makes that fail.
Python tries a `stat` three times, and lists what it cannot look at for the agent to check.

**Cost.** A word of the command that leads into a dead mount ends the job with 75, even if the solver does not use it. If the look that should show a write fails, an output can pass for an input, and a resume then needs `--accept-changes`.

**Tests.** `python/tests/test_failed_looks.py` makes the calls fail with `strace`, and within a rank. Each of its four tests fails without the fix.
