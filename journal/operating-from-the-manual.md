# Running a job from the manual alone

A model that had not seen the code read the README, the manual and `--help`, and then acted as a new operator and as a solver's author. It used the release build of `945eb5a1` for the first part.
Hosts were loopback addresses in a network namespace, on a busy machine. Each case ran once.

## What it tried

| case | outcome |
| --- | --- |
| `ising-200k` served on 4 hosts of 2 ranks, with a point every 0.15 s. A host is lost with its disk, and replaced. The first host is lost, and returns empty. Two hosts join. One is drained, and returns. | All 511 replies came once and in order, with the bytes of a calm `--points` run. |
| The same on disks of 44 MiB, just over what `plan` asks for. The first host is lost and returns. Another's disk is filled, and later emptied. | So did all 251 replies. |
| The first job is stopped, and resized from 8 to 12 processes. | It built again, and two points agreed within rounding. |
| `ising-1m` is stopped in its build, and resized from 2 processes on 2 hosts to 6 on 3. | It went on after gate 835 of 3,178, and agreed with `reference` within rounding. |
| The programs of the tutorial, the pairing page and the C++ page, with a killed rank or `test-resume`. | Each printed what its page says. The killed run had the bits of a calm one. |

## What misled it

| finding | what was done |
| --- | --- |
| For a host with a full disk, the manual said "restart its launcher". The model used `kill`, which **stopped the whole job** and its client. The rule was at the end of another page. | Both pages now say so, and give `kill -KILL`. SIGTERM is unchanged, since a scheduler that signals one task means the whole job. |
| `status` had [several flaws](bugs/status-showed-an-old-excuse-and-no-terms.md). | Fixed. |
| A full disk was reported as `the disk has failed`, which suggests buying a new one. | It says `the disk is full`. |
| The tutorial's solver logged `0%` and `0 terms` up to its last step. | The line leaves out what the solver has not reported. The tutorial names `show_progress`, and the notice about `declare`. |
| A resize said `the stages are built again if more are needed`, and an operator has never met a stage. The manual only implied that a finished build is lost. | Both say that further points take a new build. |
| `status` with no options named only `--dir`. It also printed `1 ranks`, and `works 16% of the time, and most 6%`. | Reworded. |
| The log says *machine* and *agent* where the operator's pages say *host* and *launcher*. `attempts` and the first line of `ask` were not explained. | Explained. |
| A host that joins begins its log with the job's last fault, at 0.0 s, as if it were new. | Only the manual says so. |

These remain:

- A served job logs `committed round` for almost every answer: 446 lines in 82 s. Tests and the independent check read those lines.
- For a moment after `drain` returns, `status` still shows the host as `present`, with no ranks.
- A stopped job shows its last sample, such as 515 gates for a build that had saved 835.
- When the job is stopped, `ask` says `stopped on a signal`, as if it had got the signal itself.

One wrong guess: with a backlog of points after a loss, a host's folder took 79 MiB where `plan` gave 43. That looked like a broken promise, and was the reason for the second case above.
There the fullest folder that was seen had 10 MiB, and no host ran short. A cut within an evaluation is left out if the disk lacks the room.

## Shortening the manual

The aim was 24,000 words, by `wc -w` and without the three pages of speed, memory and scale. It went from 30,800 to 27,900, which misses that.

1. Reading it in order and cutting what was said twice, by another page or by `--help`, gave about a third of the gain.
2. The rest moved beside the code: mechanism, the map for contributors, and cases in which the product's own refusal names the remedy.
3. A search for pairs of sentences with five or more words in common then found nothing more to cut among the 60 closest. They were mostly one rule, stated once for each language or engine.

What is left is mostly fields, limits, measured figures, and programs that tests run. Going further would have meant dropping those, or moving a user's reference out of the manual only to lower the count.
