# A build was dropped while every disk was whole

**Found by** two models that wrote none of the code, testing saves and suspected losses, after a third had predicted most of it from the code.

**How it showed.** Under parity the last commit is of the first rounds, and the build rests on a save. Each of these sent the job back to that commit, and removed the save on every host:

- two hosts that paused for 8 s, or one, after another had given up its parity
- two slow hosts, whose ranks the job chose to move
- a stop, and a launch on six of eight hosts
- two hosts that could not read a file for a moment
- a host that returned with little room beside the ranks that it had already copied

**Cause.** A commit that lacked ranks was waited for. A save that lacked them was gone, since saves had once held only minutes. Four further rules priced waits by the work since the last parity, whatever was at stake.

**Fix.** [One function](../../crates/protocol/src/leader/holders.rs) now stands between a save and anything earlier. [The decision](../judging-a-save.md) has the rule and what else was weighed.

- Machines that are left out are asked for their ranks and their parity, and have no deadline. That deletes the list of movers.
- A silent holder is waited for as long as the lost work took. A launch names absent, unlisted and unreadable holders, and stops.
- A member that lacks the room gets no ranks, or the job waits. Its stock counts once, and stops short of a full disk. Its outdated save goes before it fetches, or a host could never return to a disk of `plan`'s size.
- Each report names its host's covers, so the leader knows at once that one was given up.

The name of a save has a second frame, with its seconds of work and the names of the next eight holders. A save of 0.3.0 is taken to hold 15 minutes.

**Cost.** A host that is truly lost is waited for as long as the work since the last parity took, which is up to two minutes and a renewal. That wait used to end at `--timeout`. Without parity it is up to 15 minutes.
Two lost hosts of one set cost twice the build. An empty host in a lost one's place ends either wait at once. A launch without a host that holds saved work needs `--accept-loss`.
A move away from a slow host lasts as long as its hand-over, unless parity can rebuild its ranks. The file `local-save` grows by about 130 bytes.

**Tests.** `simulation/kept_saves.rs` holds every start against the last settled save. Before the fix, `hosts_that_return_within_the_wait_cost_no_saved_work` failed in 155 of 160 seeds, and the tests of launches, read errors, slow hosts and short disks in every seed. `giving_them_up_sooner_is_caught` plants the bug.
Two tests in `moved_saves.rs` had asserted the loss, and now assert that the save is kept.

**What the first fix missed.** A tester found three launches that still gave a save up unasked, and their cause showed a fourth. Each test failed first.

| the launch lacked a holder, and | cause | fix |
| --- | --- | --- |
| an attempt had resumed from that save. | A folder was judged by its first rank. A second copy shows the commit, so the save seemed to have been dropped already. | It has been dropped only if no folder of the newest attempt shows it. |
| a resize had begun from it. | The old ranks are kept, but do not go on. | They count too. |
| it listed hosts that had been down. | Their outdated folders made up the number of holders. | Only folders count that have a record of the save's attempt, or a later one. |
| 0.3.0 had made the save. | With no note, any number of folders was enough. | The length of the old list stands for the number. |

Their tests are the three `so_it_does_if_…` in `kept_saves.rs`, and `nor_may_a_launch_without_one_of_its_hosts_then_pass_the_save_over` in `inherited_saves.rs`.

The fix had also made a launch wait for a host that was lost before the save. A host that the notes leave out is no longer waited for. It still is if they are incomplete, if hosts have been renamed, or if an attempt has resumed from that save.

**At `plan`'s disk.** Twelve builds of `ising-1m` on 4 to 8 hosts had up to three pauses or kills of one or two hosts each, on `disk_bytes` or four fifths of it. None went back behind its parity, and all finished.
One, on four hosts with a rank each, filled an heir's disk after the build. It had warned that it could save no more, the returning host was not taken in meanwhile, and the full host was left out at no loss. That was not traced. `disk_bytes_after_a_loss` is the size for a take-over.
