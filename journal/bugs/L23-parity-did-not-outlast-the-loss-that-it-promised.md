# Parity did not outlast the loss that it promised

**Found by** two models that wrote none of the code, testing saves and suspected losses.

Each of these lost the whole build with one host of a set, after the log had said `parity covers`.

| how it showed | cause | fix |
| --- | --- | --- |
| `drain` returned, and one further host was lost. | A drained host could go after any cut without it, and a local save passed for a commit. | Each cut has one [kind](../../crates/protocol/src/cut_kind.rs). The host goes once the others have a commit or parity in their new sets. If they can have neither, the drain is refused. |
| A drain filled the disks of `plan`'s size. | The next attempt ordered a full commit before the ranks had restored, and so had said that they were building. | After a local save, no cut is ordered until every host's ranks have reached a safe point. A commit's room includes the copies that it must bring. |
| A slow host's ranks had moved, and another host was lost. | Only members' covers counted. | Hosts that are left out stand in the chain of a rebuild. |
| Two buddies of different sets were lost. | A save was looked at only once its commit had proved whole. | A save that is whole or can be rebuilt stands without it. The next commit copies those ranks in full. |
| Parity had bad bytes, through a restart and two renewals. | Only a new launch read it. | The check of each restart and the [scrub](L21-a-job-resumed-on-copies-that-nobody-had-read.md) read covers too. |
| Three power cuts fell within renewals. | A host with three covers dropped the middle one, which was the only one that all had. | The survey names the newest cover that is whole, and hosts keep that one. |
| Joiners became half of a list with racks. | They count as one rack, which left no sets, so the job made no more parity. | The job could not outlast the loss of half its hosts anyway, so they then count one by one. |

**What was weighed.** Buddies could have been kept in one set. Ten hosts would then have sets of six and four, and need a third more parity on the smaller. Three racks of three have four pairs for three sets, and no solution. A take-over pairs hosts anew, too.
Letting the save stand holds in every layout. It had been thought unsafe, since a save travels as a difference from its commit. But a source sends such a difference only if it has that rank of the commit itself.

**Cost.** A drain under parity lasts one renewal longer. The first cut after a restart from a save comes up to a beat later. A restart reads its parity, which is a seventh of the save. While no cover is known to be whole, a host keeps all that it has.
After the loss of two buddies, the job has no whole commit until its next one. If it loses its save as well, it builds again from the start, as it used to do at once.

**Tests.** `simulation/kept_parity.rs` has one for each row but the third, which is `a_host_that_is_left_out_helps_to_rebuild_one_that_is_lost` in `kept_saves.rs`. `letting_it_go_sooner_is_caught` plants the first.
