# Served jobs under random faults, held against their record

A model that wrote none of the code ran these, after [sick hosts](sick-hosts.md) got one rule and hosts began to [catch up behind the job](catching-up-behind.md).
In 81 trials with 1,108 faults, none of 18,188 answers was wrong, lost, repeated or out of order, and no answered step was undone. Two bugs cost time, and both are fixed.

## What was run

Each host had its own network namespace and its own ext4 image. A trial had 3 to 9 hosts, sometimes a spare, P = 5, 9 or 23, and a timeout of 8 or 30 s. It lasted 200 to 330 s.
47 trials grew a job of up to 180,000 terms by one step a line. The other 34 asked for the gradients of a job of 56,000 terms. The client kept one or three lines waiting, and recorded each line and reply.

The seeds were fixed before each series, and no trial was run twice. These are debug builds of four commits, on four cores of a machine with a load of 60 to 500.
The fifth and sixth series had another fix for the first bug than the one that was kept. The driver is not in the repository.

| series | trials | faults | pairs | answers | flagged |
| --- | --: | --: | --: | --: | --: |
| all kinds of fault | 12 | 156 | 64 | 3,030 | 2 |
| the same, with up to 32 jobs on the four cores | 20 | 211 | 80 | 2,455 | 6 |
| damaged copies, as crowded | 12 | 155 | 66 | 1,846 | 3 |
| a second fault for about 20 s while copies travel at 2 Mbit/s; faults of the first host | 8 | 91 | 39 | 1,679 | 0 |
| damaged copies, with a build whose check starts 3 s late | 10 | 163 | 67 | 2,658 | 1 |
| most faults while the job is idle | 5 | 69 | 28 | 767 | 2 |
| all kinds, after the first fix | 14 | 263 | 96 | 5,753 | 2 |

| fault | count |
| --- | --: |
| bits flipped in a host's files, or files cut short, and then a rank killed | 170 |
| the same in the blocks that a returning host had copied ahead | 40 |
| a host back empty on a slow link; back at once with an empty folder; with an old one | 120; 19; 34 |
| a cut both ways; one way; of one link; flapping | 88; 84; 45; 33 |
| a host killed; killed on slow links; restarted; all restarted; a rank killed | 70; 34; 35; 29; 48 |
| a pause; stuttering; a slow link | 42; 38; 30 |
| a full disk; a hung disk; a drain | 43; 39; 67 |

Most second faults waited for a line of the log, such as `is catching up`, `take over` or `resumed`.

## The promises

| promise | what the record shows |
| --- | --- |
| Each reply comes once, in order, with an undisturbed run's bits. | It did, for all 18,188. |
| An answered step survives. | It did, also through 26 new launches of the first host in grown jobs. |
| A job resumes from its last reported commit. | So did 1,348 of 1,349 resumptions. In the other, one copy was damaged and the second cut off. The job said so, and built again with the same bits. |
| Copies are checked behind a restart. | Damage was met and reported 123 times while the ranks had started or were fetching. |
| The culprit is named. | Of 838 restarts and probations, 832 named a host that had a fault. Four named a leader that heard nobody, since both other hosts of three had one. Two came from the second bug below. |
| A sick host costs little more than a dead one. | It did for single faults, as below. The first bug is the exception among pairs. |
| A healed link is used within 2 s. | After a cut, pause or flapping of the first host, the next answer came within 1.2 s as a rule, and 2.5 s at worst. That includes the evaluation. |

These gaps between answers are for one fault on a whole job, outside the crowded and the damaged series. They include an evaluation, and up to 1.2 s in which the client waits.

| fault | cases | median, s | longest, s |
| --- | --: | --: | --: |
| a rank killed, or a launcher restarted | 5 | 1.2 | 1.9 |
| damaged copies and a kill | 9 | 1.3 | 4.5 |
| a full disk | 5 | 2.1 | 3.7 |
| a drain | 2 | 2.3 | 2.5 |
| a host lost, and back empty on a slow link | 9 | 4.9 | 7.3 |
| a host killed | 2 | 7.0 | 9.2 |
| a pause, a cut both ways or one way, or flapping | 18 | 4.5 to 6.3 | 7.8 |
| one link cut | 5 | 6.9 | 7.7 |
| a slow link, or stuttering | 7 | 6.6 to 7.5 | 9.9 |
| a hung disk | 7 | 18.5 | 24.3 |

## The 16 flagged trials

| trials | cause |
| --: | --- |
| 9 | A gradient job had a gap of up to 42 s in the crowded series, where an undisturbed answer took up to 14 s. The logs of five were read, and show slow evaluations. That the load explains all nine is likely, and not shown. |
| 3 | A disk filled while another host had no vote, on three or four hosts. The job exited with 75 and resumed. That is a known issue. |
| 2 | A second folder was lost before the first had caught up. The job refused with 1, and named both. |
| 2 | The driver's shell ended while a host was suspended, so the kernel sent SIGHUP. The job stopped and resumed. |

## What it found

- [A second fault cost the whole timeout](bugs/a-second-fault-cost-the-whole-timeout.md), while a healed host waited to be taken in.
- [A sound host was left out for the first host's slow link](bugs/a-sound-host-paid-for-the-readers-slow-link.md).
- Once in 753 restarts, an attempt ended as a rank started, and that rank printed `cannot reach this machine's agent`. The job went on. That is not fixed.

The simulation's own tests showed that [excused faults passed for progress](bugs/excused-faults-passed-for-progress.md).

## The tests that the changes had touched

Each change to an existing fault test or simulation test was read. Only the blanket `--take-over` on two machines had become looser, and [another check](bugs/L13-both-halves-of-a-list-went-on.md) restored that.
The rest follow the new behaviour as strictly as the old. One premise is weaker by design: a simulated job counts as mended only once its checks have passed, and no longer as it resumes.

## Not run

Loss of power, since a kill leaves the page cache. Tight budgets, resizes, faults in the first build, P above 23, and hosts that hold more than a few MiB.
