# Words that work once

Twice a host cannot know whether the job has gone on elsewhere: when half of the folders or fewer are there, and when a lone host's folder is empty. Only the user knows.
Both words used to be part of the command, or were taken for granted. A command is repeated by scripts, so the word was given again when it was no longer true.

## Too few folders

The half that was left behind has the very bytes of a half whose partner is lost. So no state in the folders can tell the second use of `--take-over` from the first.

| option | outcome |
| --- | --- |
| Note each use in the ledgers | The second half was away, and has no such note. |
| A refusal leaves a note that lets the next launch pass | A batch script that requeues passes at its second try. |
| Trust a half that has kept running | It would have spared five tests a change. But a host that was only paused has kept running too, beside the one that replaced it. |
| Ask for a token in every case | It breaks each documented use, and gains nothing where most votes are there: two such groups cannot both go on. |
| **A token wherever most votes are missing** | Chosen. |

The token is a digest of the newest record, and of the names of the folders that are there. It has hosts' names and not their numbers, since a scheduler may reorder the list between the refusal and the next launch.
The first version had the commit in place of the record, so as to outlast an attempt that is cut short. A tester used it twice: the folder that had been vouched for died before the next commit. And a spent token still counted as the bare option.
Now an option with any other token counts as not given, beside a majority too.

Inside MPI the token comes by a variable. A new setting would have changed the C struct, and the solver's source. It also ends the need to give `accept_loss` there only to vouch for a half.

## A lone host

| option | outcome |
| --- | --- |
| Listen for a moment before founding | After a power cut, the others may boot minutes later. |
| Found at once, and give way when the older job calls | Clients get the new run's answers meanwhile. |
| A witness file in the home folder | It goes with the machine, and bars a job that was deleted on purpose. |
| Refuse joiners unless the first host has an option that never founds | A running job could no longer be joined without a stop. |
| An option that founds | It stays in the command, which is what the host gets again. |
| **A command of its own, `hashferry init`** | Chosen. |

A first launch and a launch after a lost disk have the same command, secret and empty folder, and may hear nobody. So there is no sound rule without a word.
Only a list of one host that can be joined needs it, and not on shared storage. A copy needs it too, since a backup from before the joins knows no more.

A longer first list still founds a job if all of its folders are empty. That takes the loss of all those disks at once, and asking every new job for a word seemed the greater harm. It is among the known bugs.
