# An heir brought in its own module, and a solver's own choice was refused

**Fixed.** A later launch [is refused again](W22-three-changes-passed-for-the-jobs-own.md), so what follows holds only within one.

**Found by** a model that wrote none of the code, trying to break [an earlier fix](W20-a-resume-could-start-with-other-code.md).

**How it showed.** One rank imported a module before its join, if the file was there. A host that had the file took that rank over, and the answer mixed both, with status 0.
Two sound jobs of `396046d6` exited with 2: a later launch that loaded a reader for its own cache, and a restart that found a module on a path which it had added.

**Cause.** One guess served both: within a launch, any old file was the solver's choice, and between launches none was. The commit did not say what its ranks could have loaded.

**Fix.** Each rank's cuts hold short hashes of its arguments, its variables and the names of the code around it. Other code at the start is the solver's choice if that rank had the file then too, and has the same arguments.
The loader's variables must be the same as well, and so must those that the user's program or sources name. A file beyond the first 64 folders counts only on the same host, if it and its way are older than the commit's launch.

**What lost.** Comparing all variables would refuse every new login and every Slurm allocation. Comparing none would let `MODEL=b` choose another module unseen. Times alone say nothing of another host,
and Python's cache wipes a folder's move from them.

**Cost.** About 1 KB for each rank in its first cut of an attempt, and at most 5 KB for the names. Each host lists up to 64 folders at a join.

**Tests.** `test_an_heir_may_not_start_with_code_that_the_lost_host_lacked`. Since `4191d3f9`, an heir's own choice is refused too, and `test_an_heir_may_start_with_other_code_by_its_own_choice` is an expected failure.

**Still refused.** A start with other code, if a variable that the solver names or a wrapper's argument has changed too. A solver that chooses its code by that variable looks just the same.

**A second look** by another model found `os.environ["SIM_" + name]`, whose name stands nowhere. A prefix, or a quoted word in small letters, now names a variable too. A name that is made in any other way still needs `--env`.
