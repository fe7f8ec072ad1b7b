# A take-over under Slurm left both copies in one rack

**Found by** a model that wrote none of the code, testing placement with Slurm's variables.

**How it showed.** One host of twelve was lost, and the job resumed. A rack of four was lost before the next commit, and the commit was gone.

**Cause.** Until that commit, the lost host's partner stands in for the second copy, if it is far from the heir. Each member judged that by its own launcher's racks.
Under Slurm those are empty, since only the leader gathers them.

**Fix.** The layout carries the `Whereabouts` by which the leader chose the buddies, and that is the only thing which can say whether two machines are far apart.
Sending the list of late copies instead would add an entry for each rank to a message that floods every link.

**Cost.** Where the partner shares the heir's rack, the heir's buddy fetches the rank before the job resumes.

**Test.** `any_rack_may_follow_a_lost_machine_though_each_knows_only_its_own_rack`, in `crates/protocol/src/simulation/late_copies.rs`.
