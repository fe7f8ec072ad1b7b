# Storms: power cuts and other faults on a redesign, as it landed

The router, the agent's reports, saves, parity, clients, the build's passes and the gradient's kernels all changed within two hours.
A model that wrote none of them ran [storms](../checks/storms/README.md) on the main branch as it moved. [The last such record](a-record-under-faults.md) had left out
loss of power, tight budgets, resizes, first builds and P above 23, and its driver was not kept. This one covers those, and is in the repository.

There were 283 storms with 3,643 faults and 79,189 answers, and 933 short jobs.
No number was wrong, no reply was lost or repeated, and no commit, step or build was undone. It found one regression and four smaller bugs.

## What was run

These are debug builds, on four cores of a machine with a load of 100 to 1,400. The trusted build was `5e6b65fe`, and the release `6feeafd2`. Seeds were counted up, and a flagged one was run again only on other builds, to find its cause.
A *short job* is one of `calm`: three runs, two of them with kills. An *answer* is one reply, or one host's result.

| build | storms | faults | answers | held to the bit | short jobs | flagged |
| --- | --: | --: | --: | --: | --: | --: |
| `2b231b9c` | 18 | 220 | 5,102 | 3,216 | 0 | 3 |
| `759e9079` | 9 | 144 | 3,039 | 2,501 | 0 | 0 |
| `1f64dc6b` | 34 | 425 | 9,059 | 6,879 | 0 | 1 |
| `c7c59271` | 16 | 183 | 3,628 | 3,579 | 0 | 0 |
| `72a005bd` | 10 | 225 | 2,353 | 1,766 | 16 | 0 |
| `a1eed15d` | 26 | 334 | 7,076 | 4,184 | 185 | 1 |
| `2b1de28f` | 44 | 461 | 21,677 | 19,885 | 0 | 2 |
| `c9512dfc` | 7 | 108 | 3,424 | 2,985 | 0 | 1 |
| `274de447` | 9 | 184 | 544 | 544 | 25 | 1 |
| `dc42d6d9` | 35 | 510 | 5,446 | 4,432 | 179 | 0 |
| `38c0030f` | 20 | 240 | 4,028 | 3,032 | 53 | 0 |
| `488170e9` | 16 | 152 | 4,164 | 3,843 | 44 | 1 |
| `a94e63d6` | 9 | 69 | 1,812 | 1,782 | 39 | 1 |
| `367c38d2` | 6 | 59 | 1,224 | 1,188 | 83 | 0 |
| `79e62f35` | 1 | 12 | 27 | 27 | 31 | 1 |
| `a1ce8265` | 11 | 124 | 3,347 | 3,319 | 133 | 2 |
| `96d56882` | 7 | 111 | 1,895 | 665 | 44 | 1 |
| `fb4c67b6` | 5 | 82 | 1,344 | 1,344 | 54 | 0 |
| `3338a3a3` | 0 | 0 | 0 | 0 | 47 | 0 |
| all | 283 | 3,643 | 79,189 | 65,171 | 933 | 15 |

| storms with | count | | faults | count |
| --- | --: | --- | --- | --: |
| the least budget | 199 | | power lost on all hosts; that after a stop; on one | 442; 187; 363 |
| a start under the release | 46 | | a disk wiped; damaged; two wiped | 244; 62; 34 |
| `--serve`; a file of points | 47; 15 | | a disk that hangs; that fills | 127; 111 |
| parity; local saves | 27; 17 | | cuts, flapping, lost packets and resets | 719 |
| P of 67 to 259; of those, 33 to 101 machines | 35; 12 | | resizes; upgrades; drains | 126; 45; 102 |

The counts flatter a little. Up to `dc42d6d9`, a fault was counted even if its job had just finished, and short jobs had no kills. The driver also grew as it ran, so early seeds no longer draw the same jobs.
Five storms of `u64` jobs crashed the judge, and are not counted. Their 133 results were compared afterwards, and were right. One storm was ended for taking too long.

With every sync taken out by `strace`, a storm reported a lost commit and lost steps. A second one passed, so one storm proves little.

| also run | outcome |
| --- | --- |
| 108 jobs on copies of a build that see AVX-512, only AVX2, or neither | the same bits. The copies have a constant in place of `xgetbv` |
| 16 folders passed between the release, `--points` and `--serve`, with kills and resizes | 350 replies were for the build that their first line named |
| 140 clients at once, one that never reads, and one that is suspended | all were answered, and the others within 0.5 s |
| 40 Python solvers that list folders or look for flags, through kills, wiped folders and resizes | each change was refused, and no sound job, with matplotlib and pandas too |
| 34 trials of [the independent check](../checks/README.md), on `2b1de28f` and `488170e9` | 31 passed. The others are below |

These are the gaps in answers under a fault that lasts, at the default timeout, on `2b1de28f`. Some hit the first host, under a pipe and under `--serve`.

| fault | cases | median, s | longest, s |
| --- | --: | --: | --: |
| one link is cut, one way or both | 21 | 6.3 | 9.8 |
| a host is frozen | 13 | 4.9 | 7.3 |
| a host is cut off | 5 | 5.4 | 6.4 |
| a host with a full disk is cut from the host of rank 0 | 6 | 0.3 | 2.4 |

## What it found

| bug | since | now |
| --- | --- | --- |
| Holes took moved bytes that a rank still read by their old places. It saw zeros, blamed its memory or the disk, and restarted, in half of the resumes of one deep job. | `2ebbd5ad` | Fixed in `96d56882`: 0 of 58 resumes since. |
| A job with one copy promised a resume that damage had ruled out, in a resize and during a stop. | the first is in the release | Fixed in `4bf9b9f7`. |
| A `build` line could itself be refused as replaced, and the points behind it then went to the client's earlier build. | `1efc74eb` | Fixed in `4ee9f988`. |
| After a `build` line, a resize needs more than `plan` says. | the release | [Open](../tests/known_bugs/README.md#memory-and-disk). |
| A resumed rank keeps 0.5 to 0.7 MiB more code than a new one. At the least budget of a tiny job, a debug build then passes it by 2%, and a point gets `out_of_memory`. | `5e6b65fe` or earlier | [Open](../tests/known_bugs/README.md#memory-and-disk), and likelier with the new code. A release build has the room. |

The first went unseen for 90 minutes and over 200 storms. The job restarted and gave the right bits, and a storm excuses restarts. Only a run with no fault after its resume showed it.
So a record should account for every restart, and not only for every answer. Storms now flag those two messages, but still no other restart that no fault explains.
The first guess was the build's idle pages, which had just landed. Older builds ruled that out, and making `fallocate` fail showed the holes.

## The flagged runs

| runs | cause |
| --: | --- |
| 3 | The holes. |
| 3 | The resize after a `build` line. |
| 3 | The code of a resumed rank. For one of them that is likely, and not shown. |
| 1 | The `build` line that was refused. |
| 1 | A host was cut off just after another had been rebuilt from parity. The job went back to its commit, as the manual says. |
| 4 | Mistakes of the driver: a woken host's late lines, a step with no `at`, a plan without the job's pace, and an alarm at damage that it had made itself. |

Of the independent check, `tight` saw a rank 2% over a budget below the plan's, after a resumed count. `5e6b65fe` does that too, in a debug build.
`pauses` landed no pause, since a traced rank shows its stop by another letter. The check is mended, and passes.
In `slow_reader`, a host that lacked CPU was not left out within 120 s. That happened twice on crowded cores, where `5e6b65fe` passed its one try. With the storms stopped, five builds from `5e6b65fe` to `fb4c67b6` passed.
It fits the known issue of hosts that are all short of CPU, but a change for the worse is not ruled out.

## The tests that the changes had touched

Each change to an existing test, simulation or check since `5e6b65fe` was read, up to `3338a3a3`.

| change | verdict |
| --- | --- |
| The C++ fixtures moved to the stricter rules for types. | They had lost their only `long double` and their array of bytes in a class. Both are back. |
| `the_largest_process_falls_at_each_doubling` went from 8, 16 and 32 machines to 2, 4 and 8, and skips before Linux 6.7. | **Narrower.** No test asserts a fall beyond 128 processes with agents, where a debug build's agent is at its floor. It does now hold agents to their ranks' size. |
| Two known bugs' scripts, on the leader's growth and on an agent beside one rank, became tests. | The first now measures heaps, and not resident size. The old scripts were not run again. |
| Six simulations and two cases went with the host that read the points. | They tested a mechanism that is gone. No simulation replaces the two with a cut link, so `gaps` storms ran those, as above. |
| The test of a link to a reader that is known to be slow lost its planted bug. | It has it again. |
| The router's tests of turns, and the test of a returning host's save, were replaced. | They follow the new designs as strictly. |
| A take-over without disk, the clones, and the failed looks got new harnesses. | No limit or assertion changed. The last now checks that its fault has landed. |
| `--take-over` in the independent check, the hung disks, the pace and the stored ladder. | Stricter. |
| `refusals.c` gives 4 as a change that does not exist. | As strict, since 3 is now a shelf. |

## Not run

Storms of release builds, separate machines, racks, MPI, and P above 259, so not the reductions past 1,024. Parity on hosts that hold more than some tens of MB. The new shelf of solvers, and `PauliJob.connect`.
Errors are compared bit for bit between runs, and not with the truth. The folders in `tests/folders` were not stormed: the release made new ones each time.
