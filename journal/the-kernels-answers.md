# The kernel's answers

[The tracer](the-files-that-a-job-opens.md) of 0.3.0 stopped a rank before each call, and guessed what the call would do. Testers showed 15 ways past the check, and 8 ways in which it hung or stopped a sound job.
A study by a model that wrote none of the code found three causes: the tracer predicted outcomes, it followed paths itself, and doubt or a quota meant "pass".

## What was chosen

The study's prototype replaced the whole check. It passed its 18 scripts, but missed 27 changes of the tests, where 0.3.0 missed 11. So only its rules for the tracer and for whose a file is were taken, and the watch on a running job stayed.

| choice | why |
| --- | --- |
| An open or a look is logged at its exit. | The descriptor is the file that the rank has, by any path and in any container. |
| Workers do all that can block. | [A rank's file server](bugs/H20-a-file-server-within-a-rank-hung-the-job.md) is traced too. |
| A change is logged twice: ahead, with the stamp at its name, and with the kernel's answer. | The prototype logged only the answer. But another rank can read a renamed file before that is logged, and a thread can be killed in between. The first record counts only once the name shows it. |
| A file that is opened to write, and keeps its bytes, belongs to nobody yet. | `touch deck` and a log make the same call. |
| Single names are excused in a listing, and not the whole of it. | One result among the decks had freed them all. |
| Arguments come from registers. | `/proc` does not show a call's result. The layouts of ARM, POWER and RISC-V are untested. |

## Asking other hosts

A rank reads a file that may be another host's work.

| option | why not |
| --- | --- |
| Tell all hosts of every write (not built) | Every agent and commit would hold each temporary file of each rank. |
| Wait a while for word (0.3.0) | [A pause](bugs/H20-a-clock-and-a-quota-decided-whose-a-file-is.md) made the file an input. |
| Ask, and have every host answer each asker (not built) | That is hosts squared for each file that nobody has written. |

Hosts still tell of their first writes unasked. Otherwise the reader asks, and only the writer answers. For a "no", it calls the roll: each host answers turn `n + 1` once all have answered turn `n`, and after it has read its logs.
Two turns after the asker's own last one, all have heard its question and looked since. All askers share those turns. A host that waits also looks ahead in its own logs, or two would wait for each other.

A clock now only spares a question: none is asked about a file that is over five minutes older than the launch, or that is older and read before the join, unless some host has kept writes to itself.

## What it catches

| | 0.3.0 | now |
| --- | --: | --: |
| of the testers' 23 scripts, those that show their bug | 23 | 0, though one only gets a warning |
| of 30 real changes, those that are not refused | 19 | 15 |
| of 8 ordinary jobs, those that are refused | 3 | 2 |
| sound jobs of the tests that are refused now, and were not | | 1 |
| sound jobs of the tests that were refused, and are not now | | 3 |

The changes that pass are empty flags, data in `.cache`, variables and a file's time. HDF5 and Fortran are still refused when they overwrite an old result. The prototype let them through by taking a first write for proof that no old byte is read, and a patched header shows that it is none.

## Cost

Development builds on one core of a 32-core VM at a load of 80, in three alternating runs of 5,000 calls.

| µs | 0.3.0 | now |
| --- | --: | --: |
| `stat` | 17 to 29 | 28 to 31 |
| an open to read | 22 to 32 | 30 to 32 |
| an open to write | 20 to 29 | 45 to 53 |

A tracer has two threads in place of one, and 212 KiB of its own memory in place of 156.

**The check did not shrink.** It grew from about 6,350 lines to 8,200. The study's savings came from deleting the watch, the names of code and the search of arguments, and each of those catches changes that nothing else does yet.
