# A stale list of hosts evicted a sound one

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A host came back from a backup, or with an earlier run's `--dir`. The running hosts took its `hosts.json`. A sound host exited as replaced by one that did not exist, and the job gave up.

**Cause.** Of two related lists the more edited one won, whoever had it. A list that is given anew has no edits.

**Fix.** A list travels with its *last use*: the run, and the last attempt that its agent knows to have had that list or one that led to it. A folder has its list before any commit on it, so the ledger gives that at a launch, and nothing new is stored.
The later use wins, and the old order only breaks ties. Between two runs, a running agent's list wins, and then a given one. The stranger so comes onto the job's list, where it is told of the two runs.

**Cost.** Some bytes beside each list that is sent. An edit that only a cut-off leader has made now loses to a later attempt without it.

**Tests.** `random_stale_lists_evict_no_host` in the simulation, which `heeding_a_stale_list_is_caught` shows to fail under the old rule. The random joins passed 2,500 seeds with the new one.
