# Old bugs, run again

Models that wrote none of the code found the bugs of `94b79f1` and of `396046d6`, and wrote a script for each: 217 and 186 of them. Those scripts are not in this repository. Each fix has a test of its own here.
Since `6feeafd2`, much of the code was rewritten, and nobody had run the scripts. Had a bug come back while its test passed, or was gone?

Two had. In both, the tests had been deleted along with the mechanism that held the fix.

## The run

A model that wrote none of the code ran all 403 once, unchanged, on a release build of `945eb5a1`. The C library was a debug build. The host had 32 cores, at a load average of 36 to 296.
It had all that the scripts ask for: Slurm, Open MPI, XFS, FUSE, Rust 1.89, and builds of four earlier releases.

| scripts for the bugs of | passed | did not |
| --- | --: | --: |
| `94b79f1` | 194 | 23 |
| `396046d6` | 175 | 11 |

Each of the 34 was then run on `6feeafd2`, where 14 passed. None failed for load, or for a missing tool.

| why it did not pass | scripts | passed on `6feeafd2` | outcome |
| --- | --: | --- | --- |
| the bug had come back | 1 | yes | [fixed](bugs/L15-a-job-built-again-without-its-reader.md#it-came-back) |
| it met another bug | 1 | yes | [fixed](bugs/B10-an-advised-budget-was-refused-too.md) |
| it uses an interface that has changed | 18 | 10 of them | passes once ported |
| its trigger no longer reaches the bug | 6 | 2 of them | passes with another trigger |
| it asks for what is not promised | 4 | no | passes once it asks for what is |
| the bug is open | 4 | no | |

## Ported

Each port changed only what the [changelog](../CHANGELOG.md) asks of any user.

| scripts | the port |
| --- | --- |
| four on networks: one interface of two is down, a wrong MTU, a short cut, and a cut while other ranks go on | `hf_name_type` before a step with a result |
| a C++ struct that comes back as another type; a result in misaligned room | `HF_MEMBERS` |
| three inside MPI: an exception, an argument after `chdir`, and SIGTERM | `hashferry watch` |
| a first host that is lost as it prints the result | `--dir`, without which several hosts are now refused |
| two tapes that never free their layers; bad arguments for a tape in C, and in Python | today's calls for tapes and steps |
| a replay whose first half waits; the resize of wide columns, and of equal sets; a long step that loses over 10 s; a waiver that understates the loss | steps as functions, and `Variable.shared` or `own` |

The last eight have needed that since before `6feeafd2`.

## Another trigger

| bug | why the script missed it | what reached it |
| --- | --- | --- |
| a failed `retain` was committed | layers now go to the disk, so the call succeeds | a folder in memory, where they cannot |
| `declare` admitted a deep job that ran out | for the same reason, 8 MiB is no longer refused | 5 MiB. The job finishes in the 5.7 MiB that it is advised |
| `status` took a count for a commit | the job now fits its 24 MiB | 12 MiB |
| outgrowing the budget in a take-over gave 75 | the same | 14 MiB |
| a full disk stayed full of garbage | cuts no longer pile up | a killed job's data file, extended until the disk was full |
| a loss named the wrong hosts | copies now lie apart, so that pair is no loss | the pair that now holds both copies |

## Not promised

| the script asks that | but | so it passes if |
| --- | --- | --- |
| two of three hosts go on after `chmod`, and after a power cut under `lazytime` (two scripts) | a launch [needs one host more](bugs/L6-a-disk-that-goes-back-votes.md), since a disk can go back unseen | four of five come |
| a slope with scales of 10^9 is within 1e-10 | [the tolerance](../docs/jobs.md#tolerances) grows with the scales | it uses that tolerance |
| a labelled delay gets Aer's error | it gives Aer a copy of the circuit, which [has lost the label](bugs/W18-a-noise-factor-and-joined-gates-meant-something-else.md) | Aer gets the same operations |

## Open

| bug | today, and on `6feeafd2` |
| --- | --- |
| [A job that is hit often crawls](bugs/H7-a-job-that-was-hit-often-crawled.md) | 21 kills for one evaluation on both, where the script allows 20 |
| [A fault turns a refusal into acceptance](bugs/B2-a-verdict-comes-late-or-depends-on-a-fault.md) | shows on both |
| [A build is not saved on a small disk](bugs/B6-a-build-is-not-saved-on-a-small-disk.md) | On both, the job said that it could not save, and filled the disk before the script's 14 s were over. Our own script for it missed it likewise, and now has a longer job, and waits for the first save to be due |
| [A parameter whose cosine is 0 lacks its slope](bugs/W16-what-a-build-does-not-see.md) | shows on both. It follows from the definition of a job, and the answer's error covers it |

The first three are among the [known bugs](../tests/known_bugs/README.md).

## What a pass is worth

Many scripts take a refusal for a pass, so a new refusal could hide a bug. The output of all that passed was searched for the refusals that are new since `6feeafd2`.
One script rests on such a refusal, and rightly: default folders under `mpirun` could not be resumed, and several hosts now need `--dir`. A script that prints no log would escape that search, and the scripts' controls were not run.

## Deleted tests

The entries in [bugs/](bugs/README.md) name 28 tests that `6feeafd2` had, and that are gone or renamed. One was that of the bug which came back.
Four more were about a cut between the reader of the points and the host of rank 0, and went with the relay. A cut either way or both now costs about 3 s. But one that passes small packets
[stopped the answers for good](bugs/a-client-kept-calling-on-a-way-that-drops-large-packets.md), which no script showed. That is fixed too. The other 23 are below, and their entries now name today's tests.

A model that wrote none of the code read each removal beside the test that took its place. Where none had, it ran the scenario once on a release build of `8dc85656`, with hosts on loopback.

| bug | tests | removed in | today |
| --- | --: | --- | --- |
| [A whole local save was dropped](bugs/N15-a-new-layout-dropped-a-whole-local-save.md) | 1 | `cecc6a64` | **Partly back.** `a_machine_that_returns_fetches_*` has the old case. But if that machine lacks the disk, the simulation goes back from round 9 to 5. It is now a known bug. |
| A result was lost with [its folder](bugs/L8-the-default-folder-goes-before-the-result.md), or with [the others' parts](bugs/L17-hosts-removed-their-parts-before-the-result-was-printed.md) | 2 | `6f00e10a` | Cannot arise: several hosts need `--dir`, inside MPI too. Run with it: after a full standard output, and after a kill of the first host as it printed, the next launch gave the whole result. |
| [Default folders could not be resumed](bugs/L10-default-folders-under-mpirun-cannot-be-resumed.md) | 1 | `6f00e10a` | Cannot arise: `several_hosts_need_a_dir_*` |
| [A published line was erased or repeated](bugs/L17-a-second-publish-dropped-the-first.md) | 3 | `e49f834a` | All three are in `faults/keyed_lines.rs`, with keys. Two were expected failures, and pass. |
| [A table was dealt out wrongly](bugs/W24-a-resize-guessed-what-state-meant.md) | 4 | `503bd48b` | Nothing is inferred. `a_table_leaves_one_rank_only_if_*` and `test_a_table_that_every_rank_holds_*` |
| [A port ran a step twice](bugs/N9-a-port-with-a-missing-mark-ran-a-step-twice.md) | 1 | `3d998152` | `a_stored_folder_that_names_no_steps_*` has its cases, and more. |
| [An heir brought its own module](bugs/W20-an-heir-brought-its-own-module.md) | 1 | `4191d3f9` | `test_an_heir_may_not_start_with_code_*` has the wrong answer. The sound twin is refused again, which was already a known bug. |
| [A closed library was not checked](bugs/W22-a-childs-code-and-closed-libraries-were-not-checked.md) | 1 | `4191d3f9` | An expected failure, now fixed: `test_a_library_that_compiled_code_has_closed_*` |
| [A ladder waited needlessly for a host](bugs/W27-a-lost-host-changed-the-answer-of-a-ladder.md) | 1 | `feb4677b` | It now waits [on purpose](bugs/a-ladder-ended-at-another-cut-off.md) if the others lack `--memory`. Run with room, and with no `--memory`: both took over in 4 s, with the undisturbed cut-offs and value. |
| [A point went to a woken machine](bugs/H4-a-point-goes-to-a-woken-machine.md) | 1 | `1efc74eb` | `an_agent_that_opens_late_*` |
| [Tapes never freed their layers](bugs/B1-two-tapes-never-free-their-layers.md) | 1 | `fa7f0ad9` | `drops_anywhere_*`, which now covers the disk too |
| [An agent held copies of a pass](bugs/B13-the-agent-is-the-largest-process.md), and [a relay its row's traffic](bugs/H11-routers-held-memory-with-no-account.md) | 3 | `1f64dc6b` | `an_agent_holds_no_pass`, `a_router_holds_no_more_*` and `long_segments_arrive_*`. Run: the old test's agent takes 4.8 MiB, where it allowed 40. |
| [The launcher grew with the machines](bugs/B13-the-agent-is-the-largest-process.md) | 1 | `a354608e` | `the_leader_and_the_launcher_hardly_grow_*` |
| [A busy machine was taken for lost](bugs/B-a-take-over-came-late.md) | 1 | `22c9db78` | Narrowed [on purpose](sick-hosts.md). One machine's pauses of 2.5, 4.5 and 8 s now cost a restart. With 6.4 s for the last, or on several machines, they do not. |
| [A sudden long step lost over 10 s](bugs/B6-a-sudden-long-step-lost-over-ten-seconds.md) | 1 | `4c2cc71f` | An expected failure, and still so. The manual states the true bound, and `steps_that_suddenly_grow_keep_the_exact_bound_*` tests it and the warning. |

The entries also have about 150 names, mostly of tests, that neither `6feeafd2` nor today's code has. One test came and was renamed in between. The rest were not followed up.

**When a change deletes a test that an entry names, ask whether the bug can still happen.** This list took one search to make, and held both of the bugs that had come back, and part of a third.

## A second run

After the three fixes, all 403 ran again with their ports, on a debug build of `ac87911f` with the last of them, at a load average of 93 to 833. 395 passed, and no bug had come back.

| the other eight | scripts | what showed it |
| --- | --: | --- |
| the last three of the open bugs above | 3 | |
| an agent over 4 MiB outweighs its ranks, which is a known bug | 1 | A debug build of `945eb5a1` shows it too. Its release build stays at 3 MiB, and passes |
| a script's time limit ran out | 2 | At a load of 360 to 400, in turn with `945eb5a1`: one passed on both, in 97 s and 94. The other ran out on both, and passed with a longer limit |
| `--fit` stopped with 75 after six interruptions of a rung, as it is meant to | 1 | It passed in a further run |
| the port that fills a disk looked for a data file too early | 1 | It passed once it waited for a save |

## Stalls

Eight more scripts show [how one sick host stalled `6feeafd2`](sick-hosts.md). All eight pass on a debug build with the first two fixes above. These are single runs on five hosts, at a load average of 320 to 760.

| fault | `6feeafd2`, by the finder | now |
| --- | --- | --- |
| one link is broken | no answer for two timeouts | 5.6 s, under a timeout of 10 s |
| a host flaps | 7 answers in 703 s | 149 in 20 s, with a gap of 4 s |
| a host stutters | not named in 120 s | left out within 25 s |
| a disk hangs, and a rank dies | no answer for over 300 s | 15.4 s |
| a cut of 14 s heals | 14 s more | 0.3 s more |
| a host returns over a slow link | no answer for 43 s | 0.9 s |
| a disk was full, and a launcher restarts | status 75 | the job goes on |
| the first host's disk hangs | the answers end after 5 minutes | they go on |
