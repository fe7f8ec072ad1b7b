# A take-over filled the disk

**Found by** a model that wrote none of the code, giving each host 3% more disk than `plan` asks for.

**How it showed.** One host of four was killed. The others took over, one's disk filled, and the whole job exited with 75, though the lost host was back 10 s later.

**Cause.** `plan` sizes the usual layout, and nothing looked at the disk before ranks were fetched.

**Fix.** After its survey, a machine that is to keep more ranks asks for room for two commits of them, taking them to be like its own. If it lacks that, the others wait, as they do for memory.

**What failed.** The check was at first left out under `--resize`, which stays in the command of a job that has grown. A model that tested it filled the disk so. It now counts in ranks of the commit, whatever their P.

**Cost.** A job whose state hardly changes may wait where it would have fitted.

**The second half.** A state that grew after the take-over could still fill the disk. Four hosts had the disk that `plan` asks for, and one was killed as the build began. The check passed, since nothing was stored yet, and the job
ended with 75 at its first large cut, in four runs of five. The last commit stays whole. A disk that machines share is not tested.

**What failed for that.** [A patch](../../experiments/full-disks-and-lone-files) ends a take-over, so that the others wait, once a host has less free disk than its store holds. The disk still filled in five runs of five:
what is stored says nothing of the next cut.
Waiting once the disk is full is too late: a full disk has no vote, and only a member can shed its ranks.

**Its fix.** At each beat, a host with extra ranks holds its store and the next cut that the ranks cannot do without against its folder's capacity. If they do not fit, the leader spreads the ranks more widely, or else waits.
An evaluation leaves out the cuts that have no room, which alone lets the job above go on, in four runs of four. `plan` gives the disk after a loss, and a counted job that lacks it warns at its start.

I first took the capacity to be the free bytes plus the store's. The free bytes are up to a second old, so a cut counted twice, and the disk filled. The disk thread now reads both at once.
One step that adds more than the free room, just before a cut, can still fill the disk.

**Test.** `a_take_over_that_lacks_the_disk_waits` and the one after it, in `crates/cli/tests/end_to_end/faults/disks.rs`.
`heirs_that_the_state_outgrows_wait_for_the_lost_host`, in `small_disks.rs` beside it.
