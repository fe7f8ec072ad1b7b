# A resume could start with other code, if no listed file had changed

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One launch had the user's build of a library on `LD_LIBRARY_PATH`, and the next got the system's. An optional module appeared or went. Code that `--input` named was swapped for another checkout.
Each time half of the steps had each, with status 0.

**Cause.** The list held only files of the user's. A missing one passed for that of a skipped step, and a new one for that of a new step. A file that was listed by its path was not listed by its name.

**Fix.** Each name that a rank looks for has a value: the user's, or else the system's or none. Hosts and launches compare it like any digest. Besides, outside installed packages, no rank may have code at its join that the commit lacks,
and rank 0 must have all the libraries that it had. Code that is an input is listed under its name too. If several inputs share that name, a rank must load one that the commit has.

**What lost.** Comparing all that is loaded at the join as one set would refuse sound jobs: packages import less once their caches are warm, and MPI loads other plug-ins on another network. It would also say nothing of two hosts,
since rank 0 may rightly load more. A failed import is exact, so the listener notes those. Inside MPI, only preloaded libraries count for the two rules of the join.

The two rules of the join first held at a restart too, and ended a solver that loads a reader only once its own cache exists. Within a launch no variable changes, so old code that comes or goes is the solver's choice. Between launches that cannot be told.
That exception at first let in a module that had been missing, after a take-over or the move of a folder. Such a module now passes only if a step has added its folder to the search path.
That change brought the refusal of the cache's reader back at a take-over, since one flag served both rules. They now have one each. It also took any text that began with a bracket for a literal, and so missed a dict of lambdas.
A literal is now an expression that compiles to no name and no function.

**Cost.** About 200 more short entries for a Python job. Hosts that differ in an optional package are now refused.

**Tests.** The last two of `moved_inputs.rs`, and `test_an_optional_module_may_neither_appear_nor_go` with the three after it. Several older tests had let `LD_PRELOAD` stand for a step's library, and so asserted this bug. Their solver now loads it after the join.
