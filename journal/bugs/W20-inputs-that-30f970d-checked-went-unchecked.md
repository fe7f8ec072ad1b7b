# Inputs that `30f970d` had checked went unchecked

**Fixed**, but for the cases at the end.

**Found by** a model that wrote none of the code, holding 25 ways to pass an input against both releases, and by another that tested the operator's tools.

**How it showed.** A job crashed, its deck was edited, and the same command gave a total of neither deck, with status 0. The deck stood in `-iFILE`, `@FILE`, a list or a line of `sh -c`, or a wrapper passed it,
or it was `/dev/fd/3`, or an MPI program had changed its folder before it joined. With `<(zcat deck.gz)`, one restart gave the answer for an empty deck.

**Cause.** [The list](../a-job-is-a-list.md) had only whole arguments, seen from the launcher's folder. The manual asked for `--input`, but no command that had worked was told so.

**Fix.** Every stretch of the command that names a file at the first launch is an input. At the join the agent also reads each rank's own arguments, standard input and folder from `/proc`, and the `PWD` that it
started with. A descriptor of a plain file is hashed, and a pipe that could be read is refused.

A wrapper's files are known only at the join, when the job may have written some already. So:

| a file that a wrapper passes | counts as |
| --- | --- |
| older than the launch | an input |
| not there at the first join, open only for writing, or made since the solver loaded the library | the job's own |
| newer than the launch, and given to rank 0 | an input made for the job, such as a deck from a template, until it changes again under the job |

Rank 0 must get just its old files again, or copies, so `solver $DECK` cannot switch decks and `solver copy.$$` still resumes.

**What lost.** Listing each stretch that names no file as absent would take megabytes for a script in `python -c`. So only those that exist are listed, and a mark tells this list from an older one, which takes them as it finds them.
Refusing every file that is newer than the launch would stop each solver that opens its log before it joins. Passing over them all would miss the template.

**The first fix stopped sound jobs.** A model that wrote none of it found these, and each is mended.

| sound job | the wrong guess |
| --- | --- |
| The solver began its log before it joined, and restarted. | A new file that is closed comes from the wrapper. `exec` keeps a process's time of start, so the library now notes its own. |
| An old folder, or an accepted change, met a log of the job's. | All that exists then is an input. One that is newer than the folder now counts like a wrapper's work. |
| Only rank 0's host had the deck of `-ideck`, and the job restarted. | Every host has each part. |
| A line of `sh -c` made a named pipe, and resumed. | A pipe can be refused before the list is known. |

**Cost.** An old result that the command names within a word, or that a wrapper passes, now needs `--output`, as a whole argument always did. What follows `>` or `| tee` does not. A launch of `run` waits for one tick of the kernel's clock.

**Tests.** In `changed_input.rs`, `a_deck_is_checked_however_it_is_handed_over` and the two after it. `test_their_arguments_are_checked_though_they_have_left_their_folder`, and a seeded test in `identity/words.rs`.

**Still unseen.** A file that only a wrapper's text or the solver's own code names, as in both earlier releases. A copy that a wrapper makes for another rank than 0, which cannot be told from that rank's log. And a wrapper's file that is edited between the launch and the first join passes for one that was made for the job.
