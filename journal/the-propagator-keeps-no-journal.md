# The propagator keeps no journal

## The problem

Under `--commit-every`, a cut could be a [journal](image-or-journal.md) of the frames that had arrived. A journal knows each exchange by a hash of the bytes that leave, so every stored
one froze the bytes of the build, the pruning and the replay. Three old rules of routing already live on for that reason.

The propagator also had to tell the core wherever its rounds might not repeat: after another point, another budget, another mode of errors, new notes, or a new rung. That took about 30 calls in nine files, and
[a missing one](bugs/H-an-own-round-was-held-against-a-propagators-journal.md) ended the job.

## The rule

A job whose safe points belong to an engine saves only images. `own_safe_points` says so, and the propagator makes no other call about it.

The journal paid when a job had 28,602 rounds. Since [stages](stages.md), the same job has 874, and an image of an evaluation holds only the values that changed.

## What it costs

Four ranks on four cores of a shared host, at a load near 100. Both sides are release builds with no LTO, and ran in turn three times, with `"errors": false`. All runs of a job gave the same bits.
The bytes repeat to within 4%, and the times are noisy.

| job | every | written before | after | seconds before | after | core-seconds before | after |
| --- | --: | --: | --: | --- | --- | --- | --- |
| `ising-1m`, 410 rounds | 1 | 0.46 GB | 0.80 GB | 3.9, 4.3, 4.1 | 4.6, 5.3, 4.4 | 5.0 to 5.2 | 5.9 to 6.1 |
| | 20 | 0.13 GB | 0.16 GB | 2.3, 2.4, 2.2 | 2.3, 2.3, 2.2 | 3.0 to 3.5 | 3.4 |
| `ising-10m`, 874 rounds | 1 | 5.4 GB | 10.2 GB | 23.8, 20.7, 21.4 | 25.0, 23.9, 25.9 | 44 to 46 | 57 to 60 |
| | 20 | 2.3 GB | 2.9 GB | 18.5, 20.6, 16.4 | 19.4, 17.8, 18.0 | 31 to 36 | 34 to 39 |
| the same with no gradient, 1,164 rounds | 1 | 4.1 GB | 4.1 GB | 14.4, 17.3, 15.3 | 16.5, 16.9, 17.4 | 27 to 30 | 29 to 31 |
| | 20 | 2.3 GB | 2.3 GB | 16.5, 14.0, 14.1 | 16.3, 15.4, 14.5 | 25 to 28 | 25 to 27 |

So a commit in every round writes 1.7 to 1.9 times the bytes, and takes about a sixth longer. One in 20 writes a quarter more. With no gradient the frames outweigh the terms, so its cuts were images already.
A disk that is slower than this one's page cache would feel the bytes more. The default pace never used a journal, and does not change.

Under `--commit-every 20`, a rank of `ising-10m` fell from 110.7 to 106.9 MiB, since it buffers no frames. `plan` no longer counts a journal for such a job. It still doubles the disk, since cuts by rounds do not wait for each other.

## Old folders

A commit that has the propagator's region drops its journal when it is opened, before the program can run a round of its own. The work goes on from the image, and the rounds go on counting from the commit's.
At most 5 s of work run again, as they did when the journal was replayed.

No finished result is lost. `6feeafd2` made the next cut an image when an evaluation, a propagation or a step had ended, and before it waited for a request. Journals from before layout 3 were dropped already.
`spread-journal-evaluating` and `longer-journal-afresh` of `6feeafd2` each hold a finished evaluation before their journal, and keep its bits and its seconds.

## What stays

Posts and packed or opposed replays had no journal code of their own: the journal sits below them, in the links. Only the propagator calls `post_nearby`, `post_at_once` and the packed replays, so their bytes are now free to change.
`World::post` is open to any solver, and may be in that solver's journal. Tapes keep their journals too.

## Test

`today_a_propagator_saves_only_images_though_it_commits_every_round`, in `crates/cli/tests/end_to_end/stored_folders.rs`. A first form of it passed without the rule, since its job was too small for a journal to be the cheaper cut.

## A second model's check

`6feeafd2` was killed at a random moment under `--commit-every` 1, 2 or 5, on 2 to 4 ranks and one or two machines. Its jobs had a gradient, had none, served points or grew.
Of 353 folders, 282 held a commit. Each went on to the bits of a run that was never killed, from no earlier round than the last that its log had reported, and with every step that had been answered. Nothing was found.
