# A resize's saved work died with the one host that had noted it

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it showed.** Three hosts were killed while a resized job saved its count, when one alone had written the newest `provisional` file. The next launch resumed from that commit. That host died before the next save,
and the other two began the build again from the old commit, though they held every rank. The old commit stayed whole, and no answer was wrong.

**Cause.** An attempt goes on from the newest provisional commit that any member names, and sealing a store drops the one before. The other members' files still named that earlier one, so the survivors looked for ranks that were gone.
A recorded commit is adopted by every member first. A provisional one was not.

**Fix.** A machine writes the provisional commit to its own file when it opens its store to go on from it, and so before it seals. The survey has found all its ranks whole by then. The ledger and the old commit's ranks are not touched,
and no format changes.

**Cost.** One small synced write at the start of such an attempt, on a machine whose file names another commit or none.

**Still open.** Machines do not wait for each other between opening and sealing. On shared storage, a host that alone has the file can seal and die before any other has opened its store. The simulation shows two outcomes.
With the same list, the others wait for that host, and nothing is lost (48 seeds). With a shorter list, an heir takes its folder but does not read its file, and the resize begins again from the old commit, which is whole.
This has not been run on the real programs.

**What failed for that.** With [a patch](../../experiments/full-disks-and-lone-files), an heir reports the newest file of all its folders. That mends the case in all 48 seeds, and breaks one that works: a report has room for
one name, so an inherited name of a commit that has been dropped hides the heir's own, and the resize begins again. A report with several names would change the agents' protocol.

**Wrong guess.** The test first took the next `Started` event for the survivors' attempt, and passed without the fix. It now runs the job to its end, and checks that the resize never began again.

**Tests.** `a_trial_survives_the_loss_of_the_only_machine_that_noted_its_newest_commit`, in `crates/agent/src/simulation/resizes.rs`. It fails without the fix.
Beside it are `a_take_over_waits_for_the_machine_that_alone_has_sealed`, the expected failure `known_issue_a_launch_without_that_machine_in_its_list_begins_the_resize_again`, and
`a_trial_survives_a_move_to_one_machine_beside_a_dropped_note`, which the patch breaks.
