# Checking the promises from outside

**Problem.** Tests by the authors of a protocol share its blind spots. The check in `checks/` may use only what a user
has: the manual, the rustdoc pages, and what a job prints. It must still tell whether a contribution was applied twice in
the history that survived, when several attempts ran overlapping rounds.

**Finding the surviving history.** Trusting `resumed from round N` would check the launcher against itself. So each
attempt of the witness draws a random name and saves it at every safe point. The next attempt logs the name, step and
digest that it restored, and the chain of names leads from the result back to the start.

**A wrong guess.** The first witness also put that name in every contribution, to catch frames from an old attempt.
hashferry refused to resume it: under `--commit-every`, recovery restores an older image and runs the solver again on
journalled frames, so the sends must be the same. That also broke the obvious test that the restored round is at least
the reported commit. The witness now logs its count of messages after each step, and the first round that really
exchanges one must lie past the reported commit. The manual did not mention the second run of committed rounds then.

**Keeping the job alive.** A job of fixed length ends before its faults on a quick machine. A file now slows the witness
and holds it before its last step. The first version then reported a hang that was its own: at the default pace the job
reached that gate, and had no safe point left to commit at. The last 600 steps are now ten times slower.

**What it found.** No wrong answer and no lost commit. All findings were in messages: an error for two lost copies that
named one host and no path, a commit with no line in the log, and bystanders named in `waiting:` lines around cuts.

## The second check

The promises were listed afresh from the manual, and trials added for what the first check lacked.

**Hanging a disk without root.** `fsfreeze` needs root and a file system of its own. `strace` can attach to one agent
and delay or fail just its syncs or its writes, which also shows that no commit is reported while a sync is held.

**Resuming inside a pass.** Kills at random moments mostly hit the build. The `passes` trial walks through a job a commit
or two at a time, and reads from the index which pass each image was cut in, so that the pruning is known to be hit.

**Do the new trials find real bugs?** On a build from before their fixes, `firewall`, `settings` and `disks` all failed,
with the old symptoms. `early` passed three times on that launcher, so it does not reproduce the race behind the false
deadlock. It checks only the plain cases.

**A wrong trial.** `hasty-8103-1` failed because its witness claimed to be 99.9% done while advancing at a rate that left
64 s. The pacer goes by the rate, and rightly committed. The witness now shows a rate that would end it after 6 s, and
the limits are the same.

**What it found.** No wrong answer, no lost commit and no false verdict. Three things fall short of the manual:

- With a load average of 600 to 900 on 32 cores, `builds-8103-2` reported its first commit after 14.8 s, and
  `builds-8104-0` had 12.2 s between two. In the first, even the progress line came 5 s late. In the second, the cuts were
  9.7 s apart and the commit took 3.6 s, after one of 1.1 s. The pacer leaves only 1 s for such changes.
- Under `--commit-every`, a hung sync is not named while writes to the page cache still return, which lasts until the
  ranks are 256 cuts ahead. With a pace of 100 and `--timeout 3s`, 45 s passed with no commit and no word. `disks` uses
  only paces at which that point comes soon.
- When most machines have lost their folders, the error names their hosts, but neither ranks nor the lost paths.
  `outage` asks only for a host.

The `pauli` job of `builds` was made longer after those two runs, since in one of them it ended before the watch did.

| commit | load average | trials | failed | faults | small circuits | jobs beyond 256 processes |
| --- | --- | --: | --- | --: | --: | --: |
| 75beef9, seeds 8101 to 8107 | up to 1,100 | 103 | the `hasty` and two `builds` above | 922 | 446 | 21 |
| 60f532c, `--seed 8200 --lanes 8` | little but its own | 40 | none | 472 | 65 | 3 |

A storm of pauses or a spell of lost packets counts as one fault. In the second run, the most work at risk was 9.05 s.

## The third check

The promises were listed afresh once more. Statements 26 to 30 and twelve kinds of trial are new.

**Running time from outside.** The manual now bounds a loss in running time, so statement 24 could no longer go by the
clock. Subtracting the waits in the log would check the launcher against itself. The check subtracts only what it sees:
gaps of over 0.25 s in a witness's log, or spells in which all ranks of a build sleep. On a healthy disk it takes the
lesser of that and the logged wait, so where no wait is logged the measure is the old one. The limit is still 10 s.

**What it found.** No wrong answer, no lost commit and no false verdict. The three shortfalls of the second check did not
recur, though the load was far lower than in its first. Two things were amiss:

- The manual said that waits for a named machine do not count toward the waiver. In `named-1-0` and `named-9101-0`, one
  was named as stalled after 2.1 s of waiting, and the waiver came all the same. The code meant to do that, so at first
  the manual was changed, and statement 27 with it. That let a hung disk put any amount of work at risk, and was undone:
  the statement is back as it was written, and [the leader was fixed](bounding-the-loss.md#a-stalled-disk).
- If hosts are given different `--dir` paths, the error for lost folders puts the leader's before every host's
  `machine-K`. The manual asks for the same command on each host, so `folders` gives that.

**Wrong trials.** In `hosts-9101-0` the kill came after the last commit, and the other host finished. The returned one
waited for it, rightly, until the trial gave up. The trial now starts the finished hosts again. No later run is known to
have taken that branch, but the kept folders, started so, gave the result on both hosts. `late-9105-0` and `late-9105-1`
hung because `strace` did not end after its agent was killed. They passed once it was killed, which the trial now does.

**Wrong guesses.** Valgrind was to hide AVX-512, so that a job could move between kernels. It does not support the
`clone` that starts a rank. The first `lattice` jobs were too large: one took the reference 155 s.

| commit | run, with `--lanes` 6 to 10 on 20 cores | trials | failed | faults | forgeries caught |
| --- | --- | --: | --- | --: | --: |
| 3ab8711 | seed 9101 | 48 | the `named` and `hosts` above | 683 | 134 of 134 |
| d3a4505 | seeds 9102 to 9104 | 144 | none | 1,980 | 414 of 414 |
| d3a4505 | ten new kinds, three times each, as `KIND-9105-0` to `-2` | 30 | the two `late` above hung | 342 | 93 of 93 |
| 175d711 | `named-9101-0`, `named-1-0` and `hosts-9101-0` again, at a lower load than is given below | 3 | none | 13 | 6 of 6 |
| 175d711 | seed 9201, at a lower load too | 48 | none | 667 | 138 of 138 |
| ab1b79f | seed 9301, at a load that fell from 380 during the build to 8 | 48 | none | 607 | 141 of 141 |

The load average was 90 to 230 on 32 cores. The most work at risk outside a waiver was 9.52 s. With `--timeout 3s`, a link
that lost large packets was named 16 times in seeds 9101 to 9105, in 3.8 to 4.1 s, and once the job ended first.

## The fourth check

Routers, stages and the mended faults of 0.1.0 changed what is promised, so the promises were listed afresh. Statements 31 to 39
and 19 kinds of trial are new, and CI runs seven short trials. To find the passes in an index and to count the kinds of
connection, this check did read a few files of the product, and after a failure the code that caused it.

**One connection at a time.** All connections now share a port, so a rule by port cannot tell them apart. `ss` lists them, and
`nft` drops one by its four addresses. Three machines have nine, and each is faulted in turn. In `frames`, the quietest
connection of a pair is taken for that of its heartbeats.

**Cuts in a job of 0.1 s.** The staged engine finishes the old jobs before a random kill lands: the first `tight` had 0 faults in
7 jobs. Now one rank runs in bursts until a chosen round is committed. Replays have few rounds, so half of the chosen rounds lie in
the last quarter, and `batches` turns its ring back so that little is pruned.

**Trials that were outdated.** The old trials were first run unchanged on the routers: 43 of 46 passed.

| trial | why it failed | now |
| --- | --- | --- |
| `firewall` | It admitted the one port that now carries everything. | A wall that admits nothing must be named, and one that admits the port must cost no restart. |
| `sizes` | A `pauli` job with no count makes a folder before it is refused. | It has a count. `tight` demands that one without commits nothing. |
| `builds` | A build with no count commits nothing, and 19.8 s were at risk. | It has a count. This is a promise that was narrowed, and the manual says so. |

Two more were wrong in later runs. In `points-1-0`, two of three machines were cut apart and nobody was named, while 6,840 points
were answered rightly: a small replay runs on a few ranks. Such a cut may now go unnamed only while answers come. In
`rollback-11002-0`, one host's lines were read 2 ms after another's later ones, which looked like a commit that went back. Each
launch is now bound by what was reported before its own start or restart, and by its own lines.

**What it found.** No wrong answer, no lost commit and no false verdict. Four faults:

| seen | trial |
| --- | --- |
| A job that was cut in a pass of eight points stopped with 3 when it resumed with the budget that `plan` asks for. | `stages-11001-1` |
| With one disk hung, SIGTERM took 20 to 39 s. The ranks ran on, and each further cut counted as a sign of life. | `stops-11001-0` |
| A resize that kept evaluations was refused at `plan`'s budget, by 8 KiB. | `regrown-11002-2` |
| Such a resize could also pass its count, commit, and then run out while it built again under `--commit-every`. | `regrown-11002-1` |

All four were mended, and their trials now pass unchanged. SIGTERM with a hung disk takes 11.5 to 11.8 s, close to the limit of 12.

**One failure stood** until [the fifth check](#the-failure-that-stood). In `builds-11004-0`, on one core of a host with a load average near 100, a staged build had 11.4 s between
two commits, with no wait and no waiver in its log. Its safe points are far apart, so that is within the manual's "9.5 s and up to
four steps", but it breaks statement 24, which was not loosened. Nothing was mended for it. Three later runs stayed under 9.2 s.

**What it missed.** At a P that is no power of two, the staged build could lose a few pairs. That takes about 2^32 / P classes,
which is far more than any job here has, and a [benchmark found it](stages.md). Its `pauli` answers are checked up to about a million terms.

| commit | run | trials | failed | faults | forgeries caught |
| --- | --- | --: | --- | --: | --: |
| 40b17e7 | the old trials, seed 11001 | 46 | the three outdated ones | | |
| soon after the staged engine | seed 11002 | 66 | `batches`, `stops`, and the wrong `rollback` | 700 | 184 of 184 |
| after the first mend | seed 11004 | 68 | `stops` (18 s), and the `builds` above | 665 | 219 of 219 |
| after all four | seed 11005 | 69 | none | 661 | 224 of 224 |
| 679e815 | seed 11006 | 71 | none | 877 | 224 of 224 |
| 51c1930 | eleven kinds with `pauli` jobs, seed 11007 | 11 | none | 335 | |

**On separate machines.** `ising-91m` ran at P = 512 on 32 one-core virtual machines, with a saved count. A power cut there drops
all writes that were not synced. Every run counted the known terms and pairs, gave the two known answers within the tolerance, and
had the bits of an undisturbed run. The last two rows are of 679e815.

| fault | reported before it | resumed from |
| --- | --- | --- |
| power cut of machines 0 and 1, which hold each other's copies, in the build | round 95 | 95 |
| the same within a pass of eight points; three points were then sent again, and ran one at a time | round 634 | 634 |
| power cut of all 32 in the build; then five points | round 139 | 139 |
| power cut of all 32 just after a stream's last answer, before the job had ended. One machine then lost its folder and stayed away, and the five points were sent again | round 1,578 | 1,578, on 31 machines |

No virtual machine was really destroyed, and the cut of all 32 did not land within an evaluation.

The passes of eight points took 45 to 55 s there, and their cuts brought the waiver. That led to [a limit on wide passes](stages.md).

## A second reading

A model that wrote none of the code ran the whole check once, on the code of 413c1b6, with seed 1 and `--lanes 9` on 12 cores.
All 73 trials passed in 429 s, with 812 faults, and 224 of 224 forgeries were caught. It also read these changed tests.

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `firewall` | Outdated: ranks have no ports. | Yes for the one port. The closed wall has only two hosts, where it had up to four, so no bystander can be blamed. |
| `frames` | Outdated: sparing the agents' port spared everything. | Yes, with the same limit and judge. |
| `points` | Yes: a cut is named only if a machine waits for the other. | Looser, as far as that needs: one answer after the limit excuses the name. The witness must still name every cut. |
| `builds` | **No.** It held a promise of 0.1.0, which was narrowed. | **No.** The limit is the same, but a `pauli` build with no count is no longer held to it, and a crash loses all of that build. |
| `sizes` | **No.** A job with no count was refused before it made a folder. | With a count, yes. Without one, `tight` demands status 3 and no commit, but not the reason. |
| statement 2 across hosts | Yes: it took the order of two pipes for the order of events. | Yes. Five forged steps back were caught, and only a late line from another host passed. |
| the transport's cuts, dropped frames, listeners and commit sizes | Outdated by the routers. | Yes, but only `firewall` now has a wall that must be named. |
| the hot key, 8 to 14 MiB | Outdated: a frame of about 3 MiB is now charged three times. | Yes. The 37 MiB or more that arrive still cannot be held at once. |
| a machine's memory up to 1,000 processes | The test is unchanged. The figure that it reads was wrong. | Yes. At 250, 500 and 1,000 processes, `RssAnon` read from outside peaked at a median of 996, 608 and 436 KiB. The reported means were 991, 602 and 432. |
| the kills of the C++ and Python propagators | Yes: the job could end before the kill. | Yes. Both still demand a restart and the same bits. |

## The fifth check

The release had kept "a committed job never stops for memory" by storing nothing in a first build, and the fourth check had
been changed to agree. This one undid that, and added statements 40 to 47 and 20 kinds of trial. It read the release's
pace of evaluations and its operator writer, and after a failure the code that might have caused it.

### Trials that had been fitted to the system

Every change to `checks/` from 0d72736 to 752b25e was read again. These are for a second reader.

| trial | what had been given up | now |
| --- | --- | --- |
| `builds` | The `pauli` build got a saved count. | It runs with none, as at first, and then with one. The limit is the same, and `count saved` counts as a report. A second launch must resume from the last report. |
| `sizes` | A `pauli` job was refused only with a count. | It is also refused with none: status 3, the word "budget", and no `committed round`. "Makes no folder" is withdrawn for that case. In its place the folder must serve, within `plan`'s budget. |
| `points` | One late answer excused a cut that was never named. | Each point is also propagated afresh, which takes every link, and every cut must be named as at first. The old job runs on as `replays`, with its excuse. |
| `firewall` | Two hosts, so no bystander; always the last one walled. | Also 3 or 4, with each host but the first walled in turn, with and without a take-over. No bystander may be named, and nobody as dead. |
| `tight` | No reason was asked for. With a count from another P, any budget might pass. | The reason is asked for, and the verdict must be that of a count at the job's own P. |
| `tight`, again | | **Looser in one case.** A job that resumes its count is judged on what is left, so it may end with a little less than `plan` asks for, if within that budget. Each such budget is also tried undisturbed, and must be refused. |
| `short_memory` | It is new, and at first demanded a second refusal, 4 KiB short, of a job that had resumed. | **Looser in that same case.** That budget now also goes to a new folder, which must be refused and keep its work. |
| statement 2 across hosts | A late line from another host passes. | Kept, since that is no step back. `started` now counts as round 0, which had let a restart from nothing pass if its next commit was far enough. |
| tolerances | A missing gradient passed if the reference had none either. | It is demanded unless the job has none. Time values are compared too. |
| `frames`, `passes` | Which connection is spared; which region names a pass. | Unchanged. Neither touches a limit or a judge. |
| `openings` | Nothing. It was wrong: a frozen machine's rank moved to an end of the cut, and was rightly named there. | Those ranks may be named on either end. |

**The fitted `firewall` had hidden a fault.** With three or more hosts, one that rejected calls was named as dead while
its heartbeats were heard. It takes a host in the middle of the list, and five seeds that drew the walled host all missed
it. Hence each host in turn.

### The failure that stood

`builds-11004-0` is `ising-10m` with 13 million terms at P = 4 on one core. On the release, with a count, busy programs on
that core and a load average of 70 to 150:

| busy programs | seconds between commits |
| --: | --- |
| 0 | 9.4, 10.9, 10.2, 10.6, 9.5, 9.7 |
| 2 | 14.0, 12.9, 10.1, 10.9, 10.4, 10.1 |
| 4 | 11.7, 18.3, 13.0, 9.0, 9.2 |
| 8 | 11.3, 13.9, 11.9, 12.5, and only then a waiver |

The steps that end at rounds 168, 175, 178, 183, 186 and 191 take 0.5, 1.8, 0.7, 1.5, 0.9 and 1.6 s of user time, and two to
three times that by the clock. So the last step says little of the next, and a cut that is ordered at 9 s comes too late.
`loaded` now makes that load itself.

### Choices

- **Kills by CPU time.** A gap by the clock gives a job less work between kills on a busy host, until none could pass. The
  gap is a share of the CPU time of the undisturbed run.
- **The cost of saving is the time in which all ranks sleep.** Comparing with `--no-commit` was no use on a busy host, where
  one run can take twice as long as the next. On one machine, ranks that all sleep wait for the agent.
- **Forgeries only of records that pass.** A failed record often lacks what a forgery spoils, and the judge then crashed
  before it had printed the failure.
- **Long evaluations.** A ring that turns back, with 2 million terms, took 0.1 s an evaluation. Nine qubits with no cut-off
  take 1.5 s, but the reference takes 74 s on them, so a run on one process stands in.

**Wrong guesses.** `durable_points` passes on the release, which already held answers back until they were committed. What it
lost was the gates behind them, so `durable_steps` fails there. And `ten_million` was to catch the lost pairs of the fourth check.
With that fault put back, `ising-10m` still gave the known counts at P = 341, 383, 457, 499 and 501. It fails on the release only because
its first build never ends, and is shown to catch one lost pair only by a forgery. [Another job](#a-job-that-shows-the-lost-pairs) does catch them.

### Runs

All were on 5 cores of a host with 32, at a load average of 30 to 690.

| commit | run | failed |
| --- | --- | --- |
| 752b25e | the 20 new kinds, and the restored ones, seed 1 | all new kinds but `durable_points` and `replays`; `builds-11004-0` (22.1 s with no count, 13.3 s with one); `firewall-1-0` and `-2-0`. `sizes` and `points` passed |
| 80f08d2 | 22 trials of those kinds, seed 1, with `builds-11004-0` (9.2 s) | `late_point`: three finished points were lost when the fourth ran out. `queue`: its mend had not landed |
| 8206b12 | the whole check, seed 12001, 87 trials | `queue` still; the wrong `openings`; `tight`, as above. `hasty`: a cut after 1.9 s. `overwritten`: a full disk was called a missing file. `tenth`: the last commit took 11.8 s of 36.5 |
| 776949c | `late_point` three times, `queue` twice, `points` four times, `openings` | none |
| 735ab84 | those that had failed, `firewall` twice, and more of `tight` | `hasty`: a cut after 8.0 s. `tenth`: the first cut took 6.6 s of 30.4. `tight-2-0`: refused at `plan`'s own figure after kills |
| e298625 | `--quick` on two cores, in 49 s; the whole check, seed 12002, 87 trials | `hasty`: a cut after 7.9 s. `evaluations`: not finished after 100 kills |
| 115ecaf | `builds-11004-0` (8.6 s), `hasty`, `tenth`, `evaluations`, two of `tight`, and its failed job three times | none |
| 115ecaf | the whole check, seed 12002, 87 trials, with 358 of 358 forgeries caught | `builds-12002-0`: 10.5 and 15.4 s. `short_memory`, as above |
| 39945c2 | at a load of 30 to 40: `--quick`, `builds-11004-0` (8.6 s), `builds-12002-0`, `tenth`, `evaluations`, `short_memory`, `short_disk` | `short_disk-1-0` |

The failures of `late_point`, `queue`, `overwritten`, `hasty`, `tenth` and `tight-2-0` were mended, and their trials pass unchanged.

**Three failures stood** until [the next run](#after-the-last-fixes), and no trial was changed for them.

- `short_disk-1-0`: after stops on smaller disks, three jobs of four filled the very room that `plan` asks for, and stopped with 75.
- `builds-12002-0`: on a healthy disk and a shared core, two builds gave a waiver at 8.5 s, which statement 24 does not accept. The
  cuts of the first took about 7% of its time, so it needed none. The later pass was at a lower load, and shows no mend.
- `evaluations-12002-0`: with a kill after each 0.37 s of CPU time, restoring included, the job gained about one round an attempt, though its
  ranks ran 25 to 30. No promise names a rate, and the 100 kills are the trial's own limit. It passed twice later, with no mend for it.

**Statement 43 is weaker than its promise.** It allows the manual's 3 s beyond the tenth, which in phases of 25 s is another 12%.

## After the last fixes

A model that wrote none of the product held the statements against the manual again, and added four kinds of trial. It changed no
existing one. It read the build's exchange and the operator's writer, to put faults into a copy, and after a failure the disk's formula.

| trial | what was promised and unchecked | shown to fail by |
| --- | --- | --- |
| `parted_class` | the right pairs at ten million terms and an odd P | undoing 51c1930 |
| `synced` | the operator's files and folder are synced before the answer | leaving out the folder's last sync |
| `advice` | what a refusal names is enough, and a job of known size that lacks disk never starts | the product, below |
| `carried` | grown steps survive `--resize` | a forgery only |

`preparation`, pools and the bound on small slopes are still unchecked here, and the check's README now says so.

### A job that shows the lost pairs

Trying P at random is slow. So a copy of the build wrote down the class of each term that is kept only because another
asks, and those were matched against the odd first hashes of every odd P. The fault was then put back, and run at P that matched.

| job | such terms | P tried | wrong |
| --- | --: | --: | --- |
| `ising-10m` | 3 million | 18, from 129 to 617 | none. Four of them were compared only by their counts and first value |
| the same with couplings of 1.3 and a cut-off of 1.45e-4: 9,845,313 terms | 64 million | 11, from 129 to 589 | 269: values, by 4e-9. 567: 6 pairs. 589: 16 terms and 2,069 pairs. 391: 79 terms, 2,712 pairs, and values by 6e-4 |

The wrong guess was that a parted class is enough, so that a larger P would do. Mostly its terms would not have been paired, or do
not matter. `parted_class` is the second job at P = 391, with monoprop's answer. That P depends on today's hash of a class: if the hash or
the stages change, the trial still checks the answer, but needs a new search to show this fault. That has happened, and [a small test](bugs/N5-tuned-defaults-and-a-stale-trial.md) now finds its own class.

### Runs

Release builds, with `--lanes 9` on 28 cores. The load average was 28 to 89 at fd21729, where other work shared them, and 2 to 85 at 60a6050.
Both times it fell to about 5 in the last trials, which run alone.

| commit | run | passed | faults | forgeries caught | failed |
| --- | --- | --: | --: | --: | --- |
| f3956bf | `advice-1-0` and `-2-0`, when they were new | 0 of 2 | | | three `pauli` jobs filled `plan`'s disk, as in `short_disk-1-0` |
| fd21729 | the whole check, seed 13001, in 497 s | 96 of 97 | 1,423 | 381 of 381 | `advice-13001-0` |
| fd21729 | meanwhile, once each: `builds-11004-0` (8.7 s), `builds-12002-0` (8.2 s), `short_disk-1-0`, `evaluations-12002-0`, `tenth-12001-0`, `tight-2-0`, `hasty-12001-0`, `advice-1-0` and `-2-0` | 8 of 9 | 88 | 46 of 46 | `advice-1-0` |
| 60a6050 | the whole check, seed 13001, in 471 s | 97 of 97 | 1,496 | 388 of 388 | none |
| 60a6050 | meanwhile, the same nine, once each | 9 of 9 | 146 | 53 of 53 | none |

The three failures that stood had each had [a mend](faults-in-the-pace-and-the-disk.md). `builds-12002-0` and `evaluations-12002-0` had also passed
without it at such a load, so their passing here does not prove it.

**What it found.** Under `--commit-every`, a `synthetic` job was accepted on the disk that `plan` asks for, committed, and stopped with 75.
The room for cuts that overlap had been added for counted jobs, and not for a formula. One such job failed 10 times of 10 at a pace of 20, and
at a pace of 1 it took between 1.5 and 2 times that disk. No answer was wrong, and no commit was lost. d716974 mended it, and the trials pass unchanged.

**What passed narrowly.**

- On a slow disk, the ranks waited for 3.3 s of a build of 26.9, 3.2 of 25.1, 3.9 of 21.8 and 4.6 of 20.0. That is 12% to 23%: within
  statement 43's tenth and 3 s, and never within a tenth. Evaluations waited for 4% to 6%.
- `evaluations-12002-0` ended after 6 kills at fd21729 and after 68 at 60a6050, of the 100 that it allows. So a job that is hit that often still
  crawls at times. At most 4 attempts in a row began at one round.

### A second reading of the last changed tests

These were read, and not run.

| test | verdict |
| --- | --- |
| `a_first_build_asks_for_the_disk_that_it_uses_and_finishes_on_that` | Upheld, though it is another limit, and by the mend's own figures about 6% more bytes. Three times the finished folder counted whatever garbage was left. Twice a commit within an evaluation is what the manual gives, and a chosen safe point fixes it. The disk, the kill and the bits are unchanged. |
| the fault tests' `Log` | Stricter: a saved count may not be lost either. A wait for a commit can now end within the count, so a test that needs a later fault must ask for one. |
| `a_stopped_or_finished_job_carries_on_at_another_process_count`, and the kills in `afresh.rs` | Stricter: each keeps its cases and gains one. `hold_after_commit` does what it did. |
| `test_afresh.py`, `test_driver.py` | Stricter: each gains an assertion. |
| `test_slopes_at_every_size_of_start_are_within_one_bound` | As strict: 0.317, 0.1 and 2e-4 are the old limits, the first rounded down. They were not widened for the lower default floor. |

## After the new rounds

A model that wrote none of the product read the new rounds, routers, traces, commit format 4 and rebuilding, and added statements 50 and 51 with
five kinds of trial: `moved`, `moved_resized`, `durable_builds`, `routed` and `crowds`. No existing trial's limits, workload or judge changed.

| what it found | how | now |
| --- | --- | --- |
| A replay's answer came while a machine could not sync, against statement 42. No bit was wrong. | `durable_points-2-0`. Seeds 1 and 3 passed, so one seed can miss it | Each answer has its commit again, and that trial passes unchanged, at [a cost](minimize.md#what-each-part-gains). |
| Under `--trace`, a rank took 3.7 MB on a budget of 3.2, and the result said 2.6. | reading, and then `/proc` | Timelines travel in parts, before the peak is read. |
| Among 901 to 1,023 routers, one has up to 138 links, and descriptors were planned for 128. | restoring a test, below | They are planned for 144. |
| The manual said that a replay waits for every rank beyond 32 lanes. Five far ones are enough. | reading | The manual says so. The promise is narrower than the release's. |

Random jobs found nothing more:

- 84 `synthetic` ones, on 2 to 259 processes and up to 41 machines, with and without `--tcp` and `--trace`.
- 121 `synthetic` and 36 `pauli` ones that 0d72736 or 752b25e began under `--commit-every`, on up to 131 processes, killed after a random commit.
- 2,000 builds in one launch, over which the ranks' memory and the folder stayed level.

### Changed tests

| test | verdict |
| --- | --- |
| `reductions_follow_the_binomial_tree_at_any_size` | Stricter: more sizes and lengths, and a value of its own at each place. The rest of `spreads.rs` only gains cases. |
| `links_grow_no_faster_than_the_square_root_of_the_routers` | **Looser**: it held each grid alone. Their total passes the old bound at 861 of 2,967 sizes, by up to 22 links. It now holds the total to that, and to the planned descriptors. |
| `many_parameters` | Upheld. With half the terms it fails only its own demand that the job be large enough to tell. |
| the kills in `test_minimize.py` | Stricter: two kills, before a build and after one, and the same history. |
| `dropped_frames` | As strict. It waits longer before it picks the link, and its cut, limits and messages are the same. |

### The run

At dd35445, with seed 14001 and `--lanes 8` on 16 cores, without full link-time optimisation and at a load average of 20 to 80: 99 of 100 trials
passed in 530 s, with 1,436 faults, and 398 of 398 forgeries were caught.

**`evaluations-14001-0` stands**, and was neither changed nor run again. With a kill after each 0.79 s of the ranks' CPU time, ten attempts in a row
died before their first round, and the job gave up with 75 at its last commit. Each has 450 MB to restore. From that very folder, eight
restores took 0.08 to 1.8 s of CPU time, and a profile of another put nearly all of the ranks' time in the kernel's clearing of new pages. That host is a virtual machine that
hands free pages back. The release has the same peak on this job. Promise 1 asks for an attempt that lives for a step and its commit, which these did
not, but statement 40 has no such excuse. Reading a plan's stages only as they are needed might meet it.
That was [tried later](bugs/H7-an-attempt-shorter-than-its-restore.md), when cuts after failures were also mended.

## After the fixes to replays, folders and budgets

The whole check ran on `04b01cd` with the seed 26137, drawn beforehand, and passed 93 of 96 trials. All three failures came from fixes that had passed their own tests:
[`changes`](bugs/H-an-accepted-change-could-not-pass-a-journal.md), [`folders`](bugs/L-whole-folders-passed-for-lost-after-a-renaming.md) and
[`tight`](bugs/B-a-resume-at-round-0-was-logged-as-a-start.md). The system was mended, and the trials were not changed.

## After checksums, placement, errors and the job's list

A model that wrote none of the product added statements 55 to 64 from the manual, with sixteen kinds of trial. It read the product's code only after
a trial had failed, and to judge the changed tests. No earlier trial's limits, workload or seed changed.

### Choices

- **A relay flips the bits.** A rule in the trial's namespace sends two hosts' calls through it, and TCP then vouches for the damaged bytes. The relay parses nothing, and takes
  the first four bytes of a read for a length. A script that looked for the old header had flipped nothing once the framing changed, and passed.
- **Links are told apart by their lifetime and direction.** The first guess was their age. It passed, but its log showed one flip of 16 between routers. The second was that agents
  share one two-way connection. When both call at once they keep one each way, and the trial waited for ever. Now the two hosts start first, so their first links are the agents', and
  the judge holds each kind to the manual's reaction.
- **Each kind of link gets its own build.** A small build has few rounds, and outlasted only three flips of six.
- **The stream ends when the faults do.** A file of points may run out before a fault lands.
- **The solver of `edits` reads its input in every step,** so any moment with other content shows in its result.

Two failures were the check's own: `bars` drew `values_of_last` where the manual refuses them, and looked for the wrong words of a warning.

### That the trials can fail

Beside the forgeries:

| trial | on | gave |
| --- | --- | --- |
| `few_flips`, three seeds, aimed at that release's partners | `30f970d` | a committed build with wrong answers, a hang, and seven flips of seven that were never reported as damage |
| `neighbours`, `two_of_five` | `30f970d` | status 1 after hosts 7 to 9 of 12, and no answer in 120 s after hosts 2 and 3 of 5 |
| `left_out` | `30f970d` | status 75 |
| `writes` | a solver that renames its own drafts | a file that went from step 7 back to 5 |

### What it found

| trial | fault | cause |
| --- | --- | --- |
| `edits-35588-0`, `-42771-0` | A mixed answer with status 0, after the input's folder was swapped for 50 ms, or a link on its path was. | Only the file at the path's end was stamped, and that had not changed. |
| `edits-50951-0` | The same after a write through a map that was open at the launch, even if it was not undone. | A page that is already dirty takes no fault, so the file's times stay. After an `fdatasync` they move again. |
| `writes-42771-0`, `-50951-0`, `-1-0` | A leader that woke after its take-over ended the running job with 75. No file went back. | Its ranks failed at the fence, as they should. It forgave its own sleep, so old reports passed for a majority behind its verdict. |

All three were mended in the product, and `edits` and `writes` were not changed for it.

`bars` found no error that was too small. With 7 qubits it cannot show a miss that needs many, as that of a slope in a large GHZ state did.

### Changed tests

When copies moved half the list apart, the tests that failed were renumbered. The danger lay in those that named partners by number and went on passing.

| test | verdict |
| --- | --- |
| `a_host_that_gets_its_folder_back_is_tried_again` | **Empty**: its two hosts no longer shared copies, so the job never waited. It has partners again, and an assertion that fails with the old numbers. |
| `neither_half_of_an_even_split_goes_on_alone`, `a_minority_commits_nothing_and_names_the_hosts` | **Looser**: those that must not go on lacked ranks as well as votes. They hold every rank again. |
| two cuts that name both ends, in `faults/cuts.rs` | Partners and strangers had changed places. Put back. |
| the restart in `changes` | **Looser**: a vote could find the changed input before the restart did. The victim is now suspended first. The rest of that trial is stricter. |
| the renumbered tests, `backups` and `sizes` | As strict. `the_other_end_of_a_cut_is_left_out_if_one_has_the_only_copy` now asserts who is left out. |
| `a_trial_does_not_go_back_to_an_earlier_commit_while_a_pair_is_away` | As strict: all six pairs twice, for four pairs three times. |
| `failures_without_progress_still_end_the_job`, `a_nameless_folder_that_a_spare_had_replaced_must_be_moved_away` | They follow new rules. The first keeps its limit, and the second turns a catching up into a refusal. |
| four expected failures in `votes.rs` | Two now assert the stated limit, and two were covered by another test. One of those limits undoes a reported commit, as it did. |
| `a_damaged_parcel_is_refused` | As strict: each bit is now flipped in the chunk that carries the parcel. |
| `a_rebuilt_program_is_refused_and_the_commit_is_left_alone` | **Looser**, with the product: a refused launch wrote its ledger, adopted the newest commit and freed garbage. Both were mended: it compares every byte again, under its old name. |
| `stepper.rs`, the `grow` lines, `resumed_builds.rs`, `memory/parameters.rs` | As strict, with the same arithmetic, kills and limits. |
| the kill in `test_propagator.py`, which had its errors switched off | It checked all that it did before. A later commit kills it with its errors on, and in a probe. |

### The run

At e9d101b1, `--seed 66817 --lanes 8` passed 125 of 126 trials in 1,186 s, with 1,558 faults, and caught 561 of 561 forgeries. The seed was drawn beforehand.
It had 16 shared cores, no link-time optimisation, and a load average of 75 to 160, which fell to 17 in the last trials.

**`peaks-66817-0` failed**, and was neither changed nor run again. When a job's only agent is killed after the build, the result forgets the first attempt's peak: 12.8 MB for 15.9.
Ranks restore their peak if the leader knows that this launch has committed, and that knowledge dies with the last agent. `30f970d` does the same, three times of three.

## Seed 23480, on `4eb5ceb`

127 of 130 trials passed, beside builds and the Python tests.

- `backups` was wrong since the pairs changed. Of hosts 1, 2 and 4, it put back 1 and 4, which now keep each other's copies. The job rightly exited with 1. The trial now puts back two neighbours, which both
  copy to the witness. It still has two old hosts, two backups and one witness, and asks for the same.
- In `prepared`, the judge crashed on a forged record that had no undisturbed run at its P. That now counts as a broken statement.
- In `tenth`, the ranks waited 5.1 s of a build of 15.8 s, where statement 43 allows 4.6. That is not traced. Compilers were writing to the same disk.

## Seed 10080, on the code of `75aef304`

155 of 158 trials passed in 1,187 s, with 1,565 faults, and 671 of 672 forgeries were caught. No answer was wrong, and no commit was undone. The seed was drawn beforehand, and no trial was changed or run again.
It had `--lanes 12` on 16 shared cores, with link-time optimisation. The load average was 73 after four minutes.

- **`evaluations` broke statements 6 and 40.** A rank was killed after each 0.4 s of CPU time. The job got to round 1852 through about 60 kills, then began there ten times, and gave up with 75.
  A restore took about that long, and is now [five times cheaper](lazy-restores.md).
- **`slow_hosts` broke statement 65.** A host that was short of CPU was named and left out, but with the wrong cause: a slow link, with round trips of 5.6 ms against 0.4.
- In `durable_builds` the record passed, but so did the forgery `answer_from_the_build_before`. So that record proves less than it should. [The cause](#the-forgery-that-passed) was in the trial.

### Two faults at once

A separate client streamed points to 5 to 9 hosts in racks, with up to two spares. It paired lost hosts and racks, drains, freezes, lost packets, dying ranks, and slow, failed and full disks, also on the leader.
In six jobs it removed racks after local saves. In all 34 jobs, every answer had the bits of an undisturbed run, and no attempt went back behind a commit. Ten jobs waited or exited with 75, and showed two gaps:

- A host that returns empty has no vote until an attempt takes it in, a timeout later. The client assumed that it counts at once, as the manual had suggested. A further loss then stops a job that has most of its hosts, and the message does not say why.
- A job does not build again while a host is left out for its disk, since that host is neither a member nor silent.

## After loans, lazy restores and direct reads

A model that wrote none of the product listed the promises again, and added statements 79 to 86 with 24 kinds of trial. They cover two faults at once, a sick leader, a slow host with a rank's
last copy, full and uneven machines, `max_terms`, blocks and other circuits. It also read the product's changes since `9d68493e`. No earlier trial's limits or seed changed.

### The forgery that passed

Each of a job's four other builds lies at its own point with a chance of one in four. In the first job of `durable_builds-10080-0`, three did, and no point was asked on the fourth or on the one after it.
So an answer from the build before was the right answer: on that job's record, the forgery changes no byte. A second job hides this, and a busy machine has no time for one.

The judge was sound, and the trial showed too little. Those trials now end with a build at half the job's angles, and ask all five points there. The forgery spoils one of those answers, where it had spoilt all.

### What it found

| trial | on | fault | now |
| --- | --- | --- | --- |
| `stages-601-0` | `42b45539` | **A wrong answer with status 0:** 1.52 for 0.099. On over 16 processes the two passes meet and swap values. A job that resumed just there swapped values that it had not yet read back. The lazy restore had brought that in, so no release has it. | mended |
| `two_partners-1-0` | `9d68493e` | A host was destroyed and its partner's disk filled. The job waited, and exited with 75. That gap was known. | mended |
| `two_partners-2-0` | `9d68493e` | A host was destroyed and its partner's ranks kept dying. The partner had the only copy, so it got ranks again, until 100 restarts were spent. | mended |
| `two_partners-5-0`, `-6-0` | `9d68493e` | `drain` was refused as the host's partner failed, once with a false reason. | mended |
| `slow_hosts-602-0` | `b31f77a4` | A host that was short of CPU was named after 24 s, and not left out in 120. | stands |
| `slow_link-602-0` | `b31f77a4` | A link of 100 Mbit/s, which cost about 30% of the answers, was not named in 120 s. | stands |

The last two ran with nine trials on six cores, so every host lacked CPU. With two or three trials at a time they passed, on that commit and on `9d68493e`. They are not traced further.

**Random kills are a poor way to find one bad safe point.** The wrong answer showed in one trial of 23. Before it, 80 jobs that resumed every few safe points had all kept their bits, and a reading of the change had found nothing.
None of those jobs had over nine processes. `rehearsed` and `rehearsed_wide` now resume at every safe point. On the faulty build, the second gave a wrong answer with one seed of four.

Three failures were the check's own. The judge held `max_terms` to exact answers. It took a woken host's repeat of the log for a second rebuild, and the mend for that crashed on a growing job's ready line.
Two more trials ended on a SIGHUP from outside, which reached both at one instant.

### Changed tests

These were read, and not run.

| test | verdict |
| --- | --- |
| `a_move_waits_until_it_would_have_saved_the_time_to_copy_the_state` | Upheld. The old one held the doubled price. The window is 10 s wide, and was 60. |
| `time_to_leave`, in the noisy fleet | **Looser**: its limit had gone from 250 to 400 s for the old tests too. They have 250 again. |
| `a_job_that_needs_that_machine_stops_with_the_disks_error` | Upheld, with the same limit. Its disks now fail reads too, since a full one can lend its copies. |
| `points_that_were_finished_outlast_a_later_one_that_outgrows_the_budget` | Its job is now far over the budget. It had failed for a fault of the product, which was mended, and a new test keeps the near case. |
| `memory/parameters.rs` | As strict by the sizes that its author measured. One limit no longer moves with a measured peak, and one baseline has three points. |
| `a_pass_of_eight_points_resumes_within_the_budget_of_one` | As strict. Only the undisturbed run has lost its commits. |
| `catches_up_after`, `an_interface_that_leads_nowhere_is_passed_over_or_else_named`, and four tests now on the leash | The same assertions, with the order of events fixed. |

## Seed 52434, on the code of `afd763bc`

180 of 182 trials passed in 842 s, with 3,214 faults, and 811 of 811 forgeries were caught. No answer was wrong, and no commit was undone. The seed was drawn beforehand, and no trial was changed or run again.
It had `--lanes 12` on 30 cores, with link-time optimisation. The load average was 10 at the start, and 88 after five minutes.

- **`short_disk` broke statements 6 and 41.** A job that had stopped on a full disk was refused on just the disk that `plan` asks for. It needs one block more, since its `count` file lies outside the machine's folder and is not credited.
  By the same steps, `9d68493e` lacks over 16 KiB. The breach of 41 is the trial's fault: it demands kept work of a launch that was refused before it started.
- **`moved` broke statement 50, by the check's fault.** The record knows a launch by its process id, and the kernel gave one id to two launchers, 20 s apart. So the client of the fourth job read the first job's lines.
  That launch itself had printed nothing, and the 145 replies that the client took from that job's other launches were right.

The two records were not forged, since only one that passes is.

On the same programs, `evaluations`, `slow_hosts` and `durable_builds` passed with seed 10080, and `evaluations` with 27449. They caught 23 of 23 forgeries.
The two `evaluations` ended after 12 and 15 kills, and at most two attempts in a row began at one round.

## Seed 52434 again, on the code of `834f4f55`

All three faults were then mended. The product credits the count's block. The check numbers its launches, and asks for no kept work of a job that lacked disk before any attempt had begun.
No limit, workload or timing changed.

The whole check ran once more in the same way, so this seed was no longer fresh. All 182 trials passed in 846 s, with 3,105 faults, and 822 of 822 forgeries were caught.

## Seed 63628, on the code of `34c4a874`

180 of 182 trials passed in 855 s, and 813 of 813 forgeries were caught. The seed was drawn beforehand, and this was its first run. It had `--lanes 12` and a debug build, under a load of 100 to 160 on 32 cores.

- **`blocks` broke statement 1,** since [`reference` counted other pairs](bugs/W14-the-reference-counted-other-pairs.md). That is mended.
- **`edited` broke statement 2.** A leader that had been paused logged `committed round 20` between 60 and 61. No state went back. It is a known bug.

A model that wrote none of the code also recorded 228 trials under load, with 1,277 kills, 132 pauses, 279 cuts and 511 power cuts. It checked 10,410 answers and 4,377 starts. No value was wrong, and no commit or answered step was lost.
One launcher ended needlessly after a cleaner, which is a known bug too. [Some promises are weaker](weaker-promises.md) than they were.

## Three tests made strict again

| test | was | is |
| --- | --- | --- |
| two machines in `checks/promises` | `--take-over` from the first launch, so a wrong refusal of sound folders would pass. | It is given only after damage, once the job has exited with 1 and said that only half have a vote. The trials then stop that launch, and go on without it. |
| the hung disks in `simulation/rules.rs` | Notices of slow hosts were dropped unread, and both long hangs had anchored ranks. | Exactly one such notice must name the hung disk. Both hangs also run with ranks that can move, which must keep the same bounds, and leave the disk within 18 s. |
| sudden long steps in `pace_tests.rs` | Nothing was asked about a waiver. | Steps of 9 s must bring none. |

The product passed all three unchanged.

## Seed 25786, on the code of `945eb5a1`

179 of 184 trials passed in 1,972 s, with 2,400 faults, and 809 of 810 forgeries were caught. No answer was wrong, and no commit was undone. The seed was drawn beforehand, and this was its first run.
It had release programs and `--lanes 4 --seconds 120`, on 8 cores of a busy machine with 32. The load was 26 to 844, with a median of 88. For much of the time, one to three storms ran on the same cores.

| trial | what it showed | whose fault, and why |
| --- | --- | --- |
| `shelved_flips` | A host said that a data file `was cut short while in use`, and restarted the job. Nobody had touched that file. A bit that had just been flipped was never reported. | **The product's.** A hole took the byte by which a store sees a truncation. Mended in `aca98b07`. |
| `uneven` | Hosts that should have lacked the room for one rank ran the job. | The check's. It set 16 MiB aside for an agent, and the manual now gives 12 MiB, 256 KiB a router and 3 KiB a machine. With that rule the same seed passes, with the same margin of half a rank. |
| `shelved_full` | One of 17 full disks ended the job with 1, and named no path. | The check's. `strace` failed every `pwrite` of an agent, and two of those go to memory that it shares with its ranks. The messages were those of the two. It now fails only writes to the host's folder, and the same seed passes 34 such faults. |
| `tenth` | No statement was broken, but a forgery passed. | The check's. The evaluations now took 7.8 s, so a third of them was within the tenth and 3 s that are allowed. The trial has 49 points for 17, and the forgery passes the limit by 0.1 s. |
| `named_ailments` | A drain paused the answers for 2.08 s, and the limit is 2. | Probably the machine's. The load was 609 to 844, and a search for the first fault ran on the same cores. The restart alone took 1.3 s. The limit stays. |

Thirty builds of the first job, with one flip each, all reported their flips. So the cause was found by reading, from one record: no commit had come for 0.54 s before the message.
Storms would have passed it, since they excuse restarts. They now flag that message.

The first new forgery of `tenth` took its length from the judge's own allowance. A second model pointed out that a loosened judge would then pass unseen, so it now has the manual's rule written out.

## Seed 64631, on the code of `588f403e`

181 of 184 trials passed in 808 s, with 2,805 faults, and 824 of 824 forgeries were caught. No answer was wrong, and no commit was undone. The seed was drawn beforehand, and this was its first run.
It had release programs and `--lanes 12` on 18 cores, with [storms](storms-in-pairs.md) on six others. The load was 6 to 105. The seven trials that judge time ran two at a time, and not alone.

The five that had failed with seed 25786 all passed. The drain paused the answers for 0.1 s, which supports the guess that its 2.08 s were the machine's.

| trial | what it showed | cause |
| --- | --- | --- |
| `witness-64631-8-0`, `edited` | Among kills in quick succession, a rank was named as `stalled`, since `/proc/PID/exe could not be checked`. That breaks statement 10. | The product's, by reading. An agent reads that link when a rank joins, and takes a dead rank's missing link for a failed look. The line came with `4191d3f9`, after the last release. |
| `lossy` | With 30% of SYNs lost, a link that had not opened after 11 s cost a restart, at a `--timeout` of 30 s. A sound machine was left out. That breaks statement 12. | The product's. The same job was then launched 40 times with each build. `588f403e` restarted three times, after 5.7 to 7.7 s, and `6feeafd2` never. |

The second is probably the price of mending a broken link in about 6 s: three lost SYNs in a row are 7 s of silence, and look the same. Three in 40 against none is too few to prove that by itself.
It stays as a known bug, and statement 12 stays as it is. So a full run can fail on it.

The first was then mended in `6b86b189`. On debug programs of that commit, both of its trials passed, and so did the 14 of `--quick`. That is a later run, and a race can pass by luck.
The better evidence is that of the mend's author: 29 of 500 aimed kills were misnamed before it, and none after. The whole check was not run again.
