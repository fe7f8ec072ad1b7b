# The leader places the ranks

**The problem.** Each agent worked out the layout from the list of members: equal shares, heirs among the next eight, and copies on `machine ^ 1`.
On 32 real machines, destroying 20 and 21 lost the job. Fault scripts on one host then showed that the same rule was behind other failures. One full disk stopped all
hosts, one host whose ranks died used up every restart in a second, and a job that filled its memory could not take over.

Bits do not depend on placement, and the survey finds copies wherever they lie. So the leader now computes each attempt's layout in a pure function (`protocol/placement.rs`
and `copies.rs`), and sends it with the muster. The rules of voting and the folder's format are as they were.

## Figures

16 launchers on one loopback served points of `ising-200k` at P = 32, and a client checked every bit. The release was its optimised build, and the new code a test build. The machine was shared,
with a load of 40 to 70 on 32 cores. The first two rows were run old and new in turn, three times.

| fault | `30f970d` | now |
| --- | --- | --- |
| hosts 4 to 7 are destroyed with their disks | exit 1, the commit lost, three times | answers pause for 5.9, 6.0 and 6.3 s, of which 4 s is the wait for a silent host |
| one disk gives EIO | all exit with 75, three times | resumed after 0.3 and 0.7 s. My limit of 15 s on the whole script cut off the third run before it had printed. Seven other runs took 0.2 to 1.2 s |
| one disk is filled | not run again | resumed 0.2 s after the failed write was named (one run) |
| one host's ranks are killed every 30 ms | not run again | left out and resumed after 0.3 s (one run) |
| one host is drained | no such command | answers pause for 0.5, 0.5 and 1.6 s |
| a host of 12 is lost, where each runs 10 ranks of `ising-10m` and has room for 11 | not run again | resumed after 6.1 s, of which 1.1 s went to the attempt that did not fit (one run) |

None of this has been run on separate machines.

## Where copies go

| option | verdict |
| --- | --- |
| Each machine copies to the one half the list on, round a ring | With an odd count, each shares data with two others, so twice as many double losses are fatal. |
| Pairs `m` and `m + ceil(M/2)` | It moves the copies of three hosts for no gain. |
| Pairs `m` and `m + floor(M/2)` | Chosen. Two and three hosts keep their layout. With racks, the list is first sorted by rack. |

Machines whose partners are away used to pair with the next such machine. After a lost run those are all neighbours, so the take-over itself put both copies side by side. Now they pair only if they are
far apart, and otherwise copy one way to the far machine that keeps least. So during a take-over some folders hold three machines' ranks.

Working through a lost rack of a ten-billion-term job showed what that costs. The 16 machines that keep three shares would need 1.8 times the disk that `plan` asks for, so the job would wait though the disks together had room.
Now, once a take-over has proved short of room, each odd machine joins a pair in a ring of three, which needs 1.2 times. It is not the first choice, since it copies one more share and has three fatal pairs instead of two.
Each lost machine's buddy also sent three shares before the job resumed: to the heirs, to their buddies, and its own. It now sends two, as after a single loss.

**The upgrade.** I expected the move to need no code, since `prepare` fetches whatever a machine lacks. But a store kept all that it had surveyed until its first commit. That is three shares beside a
commit of two, where `plan` asks for four, and a finished job would have kept them for good. Now, once every member has sealed its store, a folder *sheds* the ranks that have moved away, before
any cut. Data files mix ranks, so that copies the rest, in four steps.

| hosts | `plan` | the release resumes | the upgrade | after it |
| --: | --: | --: | --: | --: |
| 4 | 55,864 | 39,316 | 43,388 | 27,592 |
| 5 | 67,579 | 47,340 | 47,416 | 33,328 |

These are KiB on the fullest host's tmpfs, sampled about every millisecond, for a uniform synthetic job of 3 million terms. Nothing is shed after a change of P or on a longer list,
since the user may still go back to the old one.

## Who inherits

The next eight machines took the ranks of a whole lost run: five times their load, for a quarter of 128. Then each lost machine picked the eight with most cores for a rank. But after a
rack of 16 with 16 ranks each, the last two found only machines that had inherited already, and the worst ran 20. Now all lost ranks are counted out together, and the worst runs 19, the least possible.

Evaluations keep about half of their traffic within zones of 16 ranks, so each heir first gets the whole zones that its share holds. After a quarter of 128 machines with 64 ranks each, 96 of the 128 lost zones stay whole.
We did not raise any share to fit a zone. With 16 ranks a machine, that would double one heir's work to spare eight heirs a few per cent of their bytes. That is arithmetic, and was not timed.

| option | verdict |
| --- | --- |
| Always share by free memory | Free memory is noisy, and one large host would get every rank and slow all. Each heir and its buddy also open a connection to the one second copy. |
| Give the leader each rank's need | A solver that declares nothing has none, and a count under way has none yet. |
| Share by cores, and by room once that has been refused | Chosen. It needs no estimate, and costs one attempt that fails at its start. The leader then stays with room. |

## Hosts of different sizes

One host with room for 70% of its share had the job refused, though the seven others had twice what they needed. Its launcher gave the verdict alone, before any leader had heard of the others.

| option | verdict |
| --- | --- |
| Always deal by free memory | Equal hosts would get a new layout at each launch, and copy ranks for noise. |
| Always start with equal shares, and deal by room when a rank runs out | A job that is known to be too large would start its ranks and build until it failed, where it used to be refused at once. |
| Each launcher reports its room and the need that it knows | Chosen, with the second way for a job of unknown size. The leader takes the largest need, since one host may alone have the count. |

A rank leaves a host that is present only if that gives the tightest rank 1/32 more, or the known need. So hosts that differ by noise keep their layout. Eight hosts with `ising-200k` at P = 64 now run
9, 9, 8, 2, 9, 9, 9 and 9 ranks. The small one ran out in the count, which went on from round 114. The price is that a refusal for the hosts' memory waits until all have joined.

A small host that replaces a lost one used to refuse by itself, and the job waited. Now it joins, and its ranks' refusal would have ended a job that had committed. So the launch remembers the budget under which it has run,
and waits if a rank fails with less than that.

The simulation's cases came first here. Of 600 drawn clusters of unequal hosts, which have just the room to do without one, 505 failed before the change.

**Unequal shares move copies too.** We had sized each folder for equal ones. With folders in memory, a small host was given all of its large partner's copies, and the kernel killed its rank after round 480 had been committed.
The leader could charge each host for its copies, but those depend on the layout that it is still looking for. So a folder in memory now keeps the shares equal, and that job is refused at the start.
For a disk, each launcher reports how many ranks it can keep, and the leader checks its first layout against that. Files needed nothing, since an agent counts them for its real ranks before it starts any.

## Hosts that live and are left out

A sick host could simply exit, and be taken over as dead. But `mpirun` would then kill the rest. And if the others proved too few, they would wait for minutes and name the wrong
cause. So it stays as an onlooker, and the leader has one rule for three *excuses*: a failed disk, a probation, and a wish to leave. It tries without those hosts. If the rest are too few, a failed disk ends the job with
its own error, a host on probation is used anyway, and one that wished to leave is told why it cannot.

Three deaths with no progress begin a probation. If one of those ranks then dies elsewhere, the crash is the solver's, and the probation ends.

A new leader used to forget probations, and paid three more restarts to learn each again. To copy them from the last directive is not enough, since a machine 0 that is started anew leads without having seen one.
So each host reports its own. Clocks differ, so a probation that is not yet served begins again.

A drained launcher exits with 75, so that no script takes it for a finished job. Under `mpirun` and `srun` it exits with 0, since they may kill the other tasks for a failure, and take the status from those anyway.
To stay as an onlooker would not do: the user is about to switch that host off.

`drain` calls an abstract socket that is named after the folder's inode. A file as the request could be found by a later launch, and a signal would kill an agent of an earlier release.

## What the simulation found

- A leader that woke from a pause let a host go whose folder it still needed. The host's agent had been started anew, so it was no member by its life. Seed 1,956 of the drains destroyed that disk and lost
  the majority. Leave now takes a folder that has promised neither the carrying attempt nor any later one.
- Followers of a drained leader waited out its silence, unless they saw its port close. They now drop it when they hear its own farewell.
- Draining the only large host at a launch ended the job with 3. We had guessed that some attempt would first have proved a budget. The leader now also counts the room of the hosts that it has left out.
- On very unequal hosts, 2 of 1,500 schedules still ended a take-over with 3. The large host was away, and the leader had never heard it. Such a host now counts as being of any size, so the others wait for it
  unless `--memory` or a limit of the process is what binds.
- One of 20,000 schedules that move copies turned a sound host away. Added hosts had been counted among the half of the old list that had never heard of its attempt.
- One of 60,000 further schedules failed. That was the simulation, which put a commit down to the wrong attempt when a follower had just dropped its leader.

A launch can refuse for lack of votes though its commit is whole, if a disk is lost while other folders have been away or were just added. We suspected the new pairs. Of 30,000 schedules of `moves.rs` without drains,
racks or spares, 65 ended so with the new pairs, 73 with the old ones, and 47 on `30f970d`. So the pairs are not the cause. The gap to the release is about two standard errors, and has no known cause.

The cases were written beside the code, not before it. I then switched off racks, sharing by room, shedding and leaving out, and their tests failed. The old pairing stays as a mutation, with a test that it loses data.

## What a review found

Every fault of the first table was run again on real processes, on the same loaded machine, and none changed an answer. With 26 hosts of 24 ranks and memory 95% full, the job resumed 6.4 s after a loss.
With each host held to 62 or 64 MiB by a cgroup, two lost hosts of 16 were taken over after 5.7 s, by the others in one run and by two spares in another.

- After the loss of several hosts, the leader waited 1.2 s more for all but the one that it had blamed, though they had been silent as long.
- A full disk that the job had long done without ended any later wait for another host. We had reasoned that waiting mends no disk, but it can mend the other fault. To wait without limit failed three seeds of the random
  schedules, where the other host never returns, so the wait is ten timeouts at most.
- Every restart had every host resolve every name, which is a million queries for a thousand hosts. Now only those that have come back are looked up.
- In the simulation, 16,384 ranks on 1,000 machines start in 1.1 s, and resume 5.0 s after 16 are lost. That charges 100 µs for each message, and nothing for processes, routers or disks.

## What remains

[Slow hosts](slow-hosts.md), [the host that reads the points](relaying-points.md) and [building again](building-again.md) have entries of their own.

- **Own shares do not follow cores.** Sharing by room gives the tightest rank the most memory, which can load a large host more than the job needs.
- A failed disk is not tried again until its launcher is. Nor is a full one on the host that leads or reads the points, since a new agent there would end the others' attempt.
- Sharing by room can open two connections for each lost rank to one machine. That is not counted in an agent's need for files or memory.
- Reports reach the leader [unmerged](merging-reports.md).
