# A resize's saved work died with the one host that had noted it

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it showed.** Three hosts were killed while a resized job saved its count, when one alone had written the newest `provisional` file. The next launch resumed from that commit. That host died before the next save,
and the other two began the build again from the old commit, though they held every rank. The old commit stayed whole, and no answer was wrong.

**Cause.** An attempt goes on from the newest provisional commit that any member names, and sealing a store drops the one before. The other members' files still named that earlier one, so the survivors looked for ranks that were gone.
A recorded commit is adopted by every member first. A provisional one was not.

**Fix.** A machine writes the provisional commit to its own file when it opens its store to go on from it, and so before it seals. The survey has found all its ranks whole by then. The ledger and the old commit's ranks are not touched,
and no format changes.

**Cost.** One small synced write at the start of such an attempt, on a machine whose file names another commit or none.

**Limit.** Machines do not wait for each other between opening and sealing. On shared storage, a host that alone has the file could seal and die before any other has opened its store. The survivors do not read its file, so the resize's work
could still be lost then. This follows from the code, and has not been seen.

**Wrong guess.** The test first took the next `Started` event for the survivors' attempt, and passed without the fix. It now runs the job to its end, and checks that the resize never began again.

**Tests.** `a_trial_survives_the_loss_of_the_only_machine_that_noted_its_newest_commit`, in `crates/agent/src/simulation/resizes.rs`. It fails without the fix.
