# Faults on real processes

## The problem

The simulation runs the protocol and the store, but not the sockets, the launcher, the ranks or the messages that a user
reads. Those need real processes. There the hard part is to make the fault land: a job of one second can end before a
busy test has found its victim, and the test then passes without having tested anything.

## Making faults land

| option | verdict |
| --- | --- |
| Sleep for a share of the undisturbed time | Kept only for the default pace, which has no commit to go by in a short job. Run times varied several-fold with the load. |
| Let one rank run in bursts of 100 µs | Sure, but it changes the timing that is under test. Kept for the signal tests. |
| A job of 2,000 cuts, hit at a reported commit | Chosen. Ranks run at most 256 cuts ahead, so the job cannot outrun a slow disk. |

A named test asserts the restart or the wait that its fault must cause. A random schedule counts a fault only if it found
its victim and the last commit had not been reported just after, and a job that escaped all its faults is run again with
earlier ones. All of them also hold the log against the first promise: no attempt starts behind a reported commit.

The job's length is itself asserted. When sparse layers began to travel in waves, it fell from 12,100 rounds to 6,200
without any test noticing.

## Cuts and full disks without root

Machines that one host plays have loopback addresses of their own, so nftables in a private network namespace can part
them. The rules drop packets on input, so that the sender gets no error, as with a real cut. A full disk is a small tmpfs
in a private mount namespace, topped up for as long as the job frees files.

This leaves out power loss, failed syncs, and the latency and loss of a real network. Only the simulation has those.

## What the tests found

No run gave wrong bits. The first run of the named tests found five faults, all in code that the simulation had passed.

| seen | cause | fix |
| --- | --- | --- |
| A ledger cut to half its length took the job back a commit, and it ended with exit status 0. | The two slots held the newest record and the one before. Losing the newer looked like a torn write. | After the sync, the record is copied to the other slot too. That needs no second sync. |
| A paused or cut-off machine 0 gave no word for the whole timeout. | Only the leader said whom the job waited for. | A follower that misses the leader, but hears half of its neighbours, says so. |
| As a cut healed, a bystander was named. | Links come back one by one, and the last looked like a fault between two machines. | The machine that was silent keeps the blame for cuts that it has a part in. |
| "Dead in round 0", with round 36 committed. | The round came from the last heartbeat. | It is at least the last commit's. |
| An agent whose folder vanished ended the job with "File exists". | Its listener was still registered with epoll when it started afresh. | It is deregistered. |

The random schedules ran after those fixes, and found nothing more. They check bits and commits, as the simulation does,
while three of the five faults were in what the user is told.

## Finding a victim on a crowded machine

With some 7,000 processes of other jobs on the machine, 5 of the 200 schedules tested nothing, and two named tests saw
their job end before its fault. All bits were right. The tests found their victims by reading the environment of every
process on the machine, which then took longer than a short job. They now walk down from their own launcher. The search
of all processes remains where it matters, to show that a run leaves none behind. No seed, limit or job changed.

## A test that counted too much

`a_short_pause_of_a_rank_is_waited_out` demanded exactly one `waiting` line in the whole log. When machines take over a
second to start, the launcher rightly says that it waits for them too. The test now demands exactly one after `started`,
and allows only "absent in round 0" before it.

A second model, which had not written the change, checked it and upheld it.

- **The old test was wrong.** With one of two hosts started 3 s late, a healthy job printed `waiting: ... is absent in round 0`
  at 1.2 s. The old test would have counted that line against the pause.
- **The new one is as strict about the pause.** The job, fault, limits and the checks of bits and restarts are unchanged. The one
  wait after `started` must be rank 5's, since the test has waited for that line and no such line may come earlier.
- **It no longer noticed a needless "absent" at the start.** Other tests now do, as the next section tells.

The only other change to the fault tests in that period was a new one, for a firewall.

The fault that made added machines pass for lost ones depended on timing. The simulation now grows a job from 1 machine to 3
and from 2 to 5, and cuts all power at every millisecond until the first new commit. Without the fix it fails with the
message that the independent check saw.

## A second check of changed tests

A model that had written none of them checked eight more commits that change tests, mostly by planting a fault in the product.

| commit | change | verdict | planted fault that a test now catches |
| --- | --- | --- | --- |
| 5ccd788 | Clusters claim a port below the kernel's range. | Upheld. No assertion changed. | |
| 2025b97 | Four tests allow "absent in round 0" before the start. | Right, but weaker: it allowed that line at any time. It is now refused in the first second, and two tests without a clock cover a rank and a host. | An absence is told at once. |
| 410e9e9 | A second kill waits for the first restart. | Upheld. No assertion changed. | |
| 60f5975 | The clock's cut may come before the signal's. | Upheld. | Votes from different rounds are accepted. |
| 54fcdd9 | Two tests find processes by descent. | Upheld. | The count outlives its launcher. The folder's lock is ignored. |
| 65377bf | Dear commits come every 10 s. | A change of design. ce387bf put the old test back. | |
| ce387bf | Two tests of late commits expect the waiver. | Weaker. One accepted any time held back. The other dropped a deadlock that a short timeout still names. Both checks are back. | The time is halved. Agents do not report their rearmost rank. |
| bbca94b | The harness of the blame tests keeps the doubted waits. | Upheld. No assertion changed. | |

## Looking for flaky tests

The suite ran with 32 threads on 10 cores, at times twice at once, and the tests of pauses, cuts and slow solvers also with
48 threads beside it. No fault test failed. Two other things turned up.

| seen | cause | fix |
| --- | --- | --- |
| A paused leader was announced twice, in one of three runs whose ranks printed every millisecond. | Each follower tells of it, and the launcher dropped a repeat only if no event came between. A line of output is an event. | What ranks print or publish no longer ends a wait. |
| The C tests lost their programs. | Two runs in one checkout shared an installation, which each removes at its start. | The second waits for a lock. |

A leader that stalls, reports progress and stalls again is still announced twice, and rightly so. With `--timeout 3s`, an agent
that gets no core for about 1.5 s is mentioned, which would fail the tests that allow no wait. These loads did not cause that.

## A third check of changed tests

A model that had written none of the product read every test that was changed or deleted since 0.1.0, from the list that their
authors kept and from the diff. It planted no faults this time. Changes that only follow a renamed field are left out.

| test | change | verdict |
| --- | --- | --- |
| a damaged payload; dead ends are pruned | Deleted with the old `pauli` engine, and not listed. | Weaker, since the staged engine has the same decoder and duty. Both are back. |
| an append-only region that was replaced | The refusal became a test of exact contents after four crashes. | Upheld, and stricter. |
| a signal to a rank changes nothing | The puppet raises SIGUSR1. | Upheld. SIGTERM is now sent to a real rank in another test. |
| a machine that queues for a core | It runs with no restart to spend. | Upheld. Silences at the default settings have tests of their own. |
| a damaged file never yields wrong bytes | It skips empty files. | Upheld. They have no byte to damage. |
| a firewall that admits one port | It must succeed, where it had to be named. | Upheld. The independent check keeps the old error for a wall that admits nothing. |
| dropped frames; a cycle that a resent frame would break | One drops the routers' connection. The other went with its mechanism. | Upheld. It still forbids the word "deadlock". |
| listening ports | Exactly 2 or 0, where it was at least 4. | Upheld, and stricter. |
| a commit for every round | Other layers with the same mean traffic. | Upheld. The old ones became waves, and failed the test's own demand for 3,000 rounds. |
| a prediction is close above the peak | The ceiling of 1.5 times gains 448 KiB. | Upheld in bytes: peaks fell by about 1 MiB with the floor, and half of that is 512 KiB. Before Linux 6.7 the ceiling is skipped, which is weaker and is printed. |
| the owner of a hot key | Its budget rose from 8 to 14 MiB, and that was not listed. | Upheld. Its frame of about 3 MiB is now charged three times, twice for the router. |
| pilots, the counting child, the hash's cells | Deleted with their code. | Upheld. A job that cannot fit now makes a folder, so its test demands that nothing is committed. |
| sizes at another P | No ceiling toward a smaller P. | Weak, but new, and such a bound only accepts. The ceiling at the count's own P is as before. |
| stops in every pass; kills in a backward pass; memory over evaluations; a small agent | A count, a larger job, 8 points for 2, one process for two. | Upheld. Each restores the test's own precondition, and no assertion changed. |
| a bad host file; a job that grows in Python; the advised P | `beta:many`; `--accept-changes`; P is derived. | Upheld. The old inputs are now valid, or refused, by design. |
| second copies in the simulation | A machine whose disk has failed takes no more. | Upheld. The real connection ends there too. |
| a resized job keeps its evaluations; two examples keep their bits through a kill | One serves a point, and the others use a finer threshold. | Upheld. The old jobs no longer built, or could end before the kill. No assertion changed. |
| a machine's memory falls up to 1,000 processes | The test is the same, but private memory is now read and not inferred from the peak. | Upheld. The inference counted shed code as private. |
| far buddies in the simulation | It opens the links that the real mesh opens. | Upheld. No limit changed. |

## A fourth check of changed tests

A model that had written none of them read every change since `752b25e` to a test, a trial of the independent check or a
benchmark's figure. It took them from the diff, and not only from their authors' lists. It planted no faults. Changes that only
add a case, or follow a renamed field, are left out.

### Weaker, and mended

| test | what it had lost | now |
| --- | --- | --- |
| random schedules | Their log knew only `committed round`. So no fault was aimed at a first build, and a lost count passed. | A saved count is a commit there too. Seeds 0 to 63 pass, 16 of them on a `pauli` job. |
| a stopped job at another P | `hold_after_commit` now stops at the first saved count, so no job was resized after it had been admitted. | It has both stops. |
| kills in a propagation afresh | They always had a saved count, without which the release stored nothing. | With a count and without. |
| `points`, among the quick trials | Its job became a checked one, so CI no longer hit the server of replays. | `replays` is a quick trial too. |

### Different, because the promise changed

| test | change | what holds the new promise |
| --- | --- | --- |
| a job that is refused | It may leave a folder and a saved count. | It never says `committed round`, and goes on from exactly the saved round with the same bits. Only a folder with nothing saved is free to take another P. |
| a count from another P | Its figure may be half of the peak, where it was never less. Its ceiling falls from 5 times to 2, and toward a smaller P it gains one. | It admits no job: at each other P, with an exact or an ample budget, the job must be counted again. At its own P the limits are as before. |
| an optimiser from zeros | It goes through `minimize`, where it ran BFGS on one build. | The same energy within the same limit. **The old test fails:** one build at zeros now reports -6.908 at a point whose energy is -6.162, where the release reached -6.767. The changelog has the upgrade step. |
| `tight`, `short_memory` | A job that has resumed its count may end with less than `plan` asks for. | It must then stay within that budget and never stop after `committed round`. A new job must be refused at the same budget. So `plan` and `solve` agree to the byte only where nothing fails. |
| a program that never joins | Status 2 for 0. | The checks of its output, its child and its environment are the same. |
| two sets of operator files | A writing removes the older set. | An old file is put back, and must give the same error. |
| measurements and resets in Qiskit | Each circuit gains a gate, since the old ones are now valid. | The same assertions. |

### As strict, or stricter

| test | change |
| --- | --- |
| `openings` | A frozen machine's ranks may be named where they moved. The test was wrong, and the machines that may be named are the same. |
| hung and slow disks in the check | They wait until `strace` has attached, so that the fault lands. No limit changed. |
| `builds`, `sizes`, `firewall`, tolerances, statement 2 | Stricter. `builds-11004-0` draws the same jobs, cores and P as before. |
| stored folders of 0.1.0 | Exact numbers of folders, and whole answers. |
| a job that is counted once | The kill still comes after the job is admitted. |
| `minimize`'s folders; the kills of C programs; `Table::find` | Names end in a hash; output goes to a file; the other lookup is gone. |
| `benchmarks/memory.json` | Only predictions changed, and all fell. The peaks that a new test holds them against are the release's. |
| the race with monoprop | It sets `slope_floor` to 0, so that both make the same pairs. |

[The tests that had been fitted to the system](tests-made-strict-again.md) were held against their state before `56d92ea`,
`5dc623f`, `1080918`, `1deacce`, `148454c` and `1b2e3a2`. Each is as strict as it was, with two exceptions. A refused job may now
have a folder, as above. And kernels before Linux 6.7 keep looser limits on a rank's size, as skips that fail CI. The agent's own
test still raises SIGUSR1, and the one that stands in for it sends SIGTERM to real ranks in every pass.

### New tests

None asserts a time, or nothing. Of 29 that were run with the release's binary, 27 fail. The other two guard code that it
does not have. Among the 27, six fail for a field that the release does not know, and one for its protocol. Three of those six
are of memory, and were run again without `slope_floor`: `many_waiting_points` and `a_replay_that_is_small_after_pruning` then
pass on the release. Their faults are caught by `waiting_points_keep_to_the_planned_budget` and
`a_small_replay_is_shared_by_a_few_ranks_and_the_others_take_no_part`.
