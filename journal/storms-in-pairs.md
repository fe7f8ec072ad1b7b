# Storms on the new features, in pairs

A model that wrote none of the product listed what the manual promises of ten features, and which of them [the check](independent-check.md) or [the storms](../checks/storms/README.md#features-in-pairs) had tried.
[Earlier storms](storms-on-joins-and-solvers.md) had only debug builds, and some of their scripts were not kept.

There were 78 storms of release programs, with 1,266 faults and 41,257 answers, and 83 short jobs. No number was wrong, no reply was lost or repeated, and no commit was undone.

## The gaps that were filled

| promise | what a storm now does |
| --- | --- |
| Answers go on while a host catches up. | A host returns empty, or joins, on a link that needs 30 s for its copies. The longest gap of 29 was 6.3 s, with the wait for the lost host. |
| `--wait-for-hosts` | Each host sees too little memory. Hosts are added whenever the log asks, with faults meanwhile. |
| A spare that joins stands in. | Hosts are lost in turn, also one of two. |
| A pairing refuses a resize, and keeps its folder. | Every host must exit with 2, and the job must then end rightly at the old P. |
| `Objective` | Each call is held to a plain job at its last build, and must keep its bits through kills, pauses and cuts. |
| Metrics and estimates | Pages must fit the job and themselves. A commit that `status --hosts` shows must survive. An estimate must agree with its verdict and its bound. |

## What was run

| build | seeds | storms | faults | answers | held to the bit | short jobs | flagged |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `945eb5a1` | 25786, 2 | 33 | 615 | 21,279 | 19,016 | 14 | 2 |
| `ac87911f` | 2, 3 | 24 | 331 | 10,689 | 10,306 | 31 | 3 |
| `588f403e` | 64631 | 21 | 320 | 9,289 | 8,916 | 38 | 1 |

Seeds 25786 and 64631 were drawn beforehand. The last row is all of `pairs.txt`, in its first run. The trusted build was `6feeafd2`, and the load was 19 to 900 on 32 cores.
Not counted are eleven storms that tried out the new words, and three that were ended for taking too long.

## What it found

| finding | now |
| --- | --- |
| A sound data file was called `cut short`, which cost a restart. The check had seen that once, and a storm met it again with no fault in the 45 s before. | Mended in `aca98b07`, and not seen in 45 storms since. |
| An `Objective` could not run on several hosts: they took its padded job for another. That showed as the table of pairs was filled in. | Mended in `b4433f27`, and stormed since. |
| The example `own_pairs` passes its budget by 9 to 11% in the pruning after a resume. It reserves none of its arrays. | [Open](../tests/known_bugs/README.md#memory-and-disk). Storms still flag it. |
| A joiner whose disk fills exits with 2, and not with 75 as the manual implied. The job goes on. | [Open](../tests/known_bugs/README.md#hosts-folders-and-faults), though the code does it on purpose. Storms excused it for a time, and [flag it again](#a-second-look-at-the-changed-tests). |

## Mistakes of the driver

- Three storms with parity and clients were called stuck, though their jobs committed steadily. A `build` line takes up to two minutes on that network, and a host cannot catch up with one after another.
  So under `parity` a commit was counted as progress, the last replies got 360 s for 90, and clients held such lines while a host was overdue. [Only the last change stays](#a-second-look-at-the-changed-tests).
- One step of an optimiser led from under 100,000 terms to over 134 million, with 20 GB in one rank, and that storm was called stuck. Such jobs now have a budget. Whether that rank had more than its share was not traced.
- A launcher with its own `/proc/meminfo` kept another host's disk mounted through a power cut.
- The pairing's job first took 0.2 s, so twelve hosts were started and none joined. A storm passes such a run. So each now counts what its logs have shown, and `large` makes that job last.

## A second look at the changed tests

A model that wrote none of these changes held them against the manual of `945eb5a1`. It only read them, and ran no storm or trial.

| change | verdict |
| --- | --- |
| A commit counts as a served job's progress under `parity`. | Undone. No promise bounds a build's time, so the old test can flag a sound job. But the new one passed a job that commits and answers nobody, even with no `build` line waiting. |
| The last replies get 360 s. | Undone. It was only a raised limit, and held for plain points too. A limit that follows from a build's measured time would be right, and was not written. The flags are a [known bug](../tests/known_bugs/README.md#time-lost-waits-and-messages). |
| Clients hold `build` lines while a host is overdue. | Kept. The manual said that a host under 5 MB/s stays out while the state changes faster than it can follow. The storm's network has 3 or 6 MB/s for all traffic together. The first wait has the old workload, and no limit has changed. |
| A joiner's exit with 2 on a full disk is excused. | Undone. The test was right: the manual gave 75 for a joiner's failed disk, and 2 for a wrong job or command. It is a known bug. |
| `uneven` sets aside the manual's size for an agent. | As strict. The manual already said "12 MiB or more", so 16 was wrong. The margin is the same. |
| `shelved_full` fails only writes to the host's folder. | As strict. A full disk fails no write to shared memory. If the list of names misses the files that are written, the job does not stop as it must, and the trial fails. |
| `tenth` has 49 points for 17. | Stricter. The rule is the same, and its 3 s are a smaller share. The forgery now passes the limit by only 0.1 s. |

The storms of `588f403e` above ran with the three looser rules, and were not run again. The strict rules might have flagged more of them.

## Not reached

A synthetic job on the slow network would have taken an hour. Two solvers on it made commits and no parity. So parity is not crossed with pairings or layers on disk.
Few storms hit a build with a resize to a larger P: two carried one, beside 35 short jobs of `twins`. Nothing here ran on separate machines, or above P = 23 but for `twins`.
