# A module that only a later rank of a machine imports is not checked

**Ended:** [every rank now reports](../a-job-is-a-list.md) the code that it has loaded. What follows is how it stood before.

**Open.** A fix was built, and undone.

**Found by** a model that checked the journal against the known issues. The manual has it as a limit.

**How it shows.** Only rank 2 of three on one machine imports a module. After an edit to it, a resume mixes old and new results, with status 0. The same holds for a program or a shared library.

**Cause.** The agent reads the list of modules and the maps of its first rank alone.

**What failed.** In `4dc8e6e`, the agent read at each cut of another rank what that one had listed since, and recorded the files that the first had not loaded. They went by their paths, since ranks may have different
modules of one name. That caught an edit. A model that wrote none of the code then found three new bugs:

- A wrong answer where every rank imports the module. A faster rank recorded another checkout's file by its path. The first rank's module took that name, and was never held against the old checkout's.
- A generated module was recorded under both names. Later launches renewed only one, and the third was refused.
- A later rank's generated module barred a restart after a crash, since its list had not been read before it died.

**What is left to try.** A mend marked the later ranks' names, kept the first rank from taking them, and ignored changes to their generated files. It passed the three cases, but no tester saw it, so it was dropped with the rest.

**Tests.** In `python/tests/test_changed_modules.py`, `test_a_module_that_only_a_later_rank_of_a_machine_imports_is_checked` and the two after it are expected failures.
The next three are the new bugs, and fail with `4dc8e6e`.
