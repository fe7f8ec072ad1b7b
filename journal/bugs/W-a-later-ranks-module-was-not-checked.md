# A module that only a later rank of a machine imported was not checked

**Fixed** for edits. Two cases stay **open**.

**Found by** a model that checked the journal against the known issues. The manual had it as a limit.

**How it showed.** Only rank 2 of three on one machine imported a module. After an edit to it, a resume mixed old and new results, with status 0.

**Cause.** The agent read the list of modules of its first rank alone.

**Fix.** At each cut of another rank it reads what that one has listed since, and checks the files that the first has not loaded. They go by their paths, since ranks may have different modules of one name,
and the order of their cuts must not decide which gets it. The list is opened anew each time, so an agent still needs four descriptors a rank.

**Cost.** Five more system calls at each cut of a Python rank. A late import that another rank reaches first is recorded twice, so after a move to another checkout, an edit to the old one can need `--accept-changes` once more.

**Still open.** Such a module is missed if one from another folder takes its place. So are a program and shared libraries that only a later rank loads: their maps would have to be read for every rank, and no fix was built.
The newest entries are also missed if the rank dies between sending its cut and the agent's reading of it, or if its machine is lost before the first rank's next cut carries them.

**Tests.** `test_a_module_that_only_a_later_rank_of_a_machine_imports_is_checked`, in `python/tests/test_changed_modules.py`, fails without the fix. The two after it are expected failures, and the next guards against false refusals.
