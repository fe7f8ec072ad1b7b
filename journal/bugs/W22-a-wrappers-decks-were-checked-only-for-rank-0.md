# A wrapper's decks were checked only for rank 0, and its log was refused

**Fixed**, but for the cases at the end.

**Found by** a model that wrote none of the code, trying to break [the fix that first listed them](W20-inputs-that-30f970d-checked-went-unchecked.md).

**How it showed.** A resume gave the old answer with status 0, though a wrapper had reordered its decks, added a copy, changed another rank's, or made one after rank 0 had started.
Two sound jobs of `396046d6` exited with 2: one whose wrapper passed a log that it wrote at each start, and a finished one whose report got a new name.

**Cause.** The job's list is a map that all hosts share, so it has neither order nor room for each rank's files. Nothing told a deck from a log. And a finished job makes no commit in which to note a new output.

**Fix.** Each rank's cuts hold the digests of the files that its wrapper has made, in order, and one digest for the order of the others. A resumed rank must get those that were read, under any name.
The time of access shows that, so the agent reads with `O_NOATIME`. It is trusted to show that a file was *not* read only on local disks that keep it. A read within the tick of the write would not show,
so a rank waits for the next tick if an argument names a file that is so fresh. Python's listener also reports a file that another process has changed between its reading and the join.

A finished job adds its new outputs to the file `accepted`. One that holds nothing else adds to the commit's list.

**What lost.** inotify would show reads on any disk, but the agent learns the names only at the join, and a user has too few queues for one in each rank. Taking any file that has only grown for a log would miss `echo rate=2 >> deck`.

**Cost.** The agent hashes each rank's copies once, and looks at them at each cut. A compiled rank can start 10 ms later. A file that a wrapper writes with other bytes each time, and that any rank reads, now needs `--output`.

**Tests.** `a_wrappers_file_counts_once_any_rank_has_read_it`, and the tests of wrappers in `test_changed_modules.py`. In three of the older ones the solver never read its deck, and now does. In another the solver itself stood in for the editor.

**Still so.** Where a disk keeps no times of access, as on NFS, a wrapper's log counts as a deck until the solver opens or changes it. An edit to a wrapper's file passes for the job's own work
if it comes before a compiled solver's first join, or if the wrapper made that file in this launch. The same bytes and times are left by a solver that writes its own result there, and only tracing opens would tell who wrote.

**A second look** by another model found that `--accept-changes` forgot that a finished step had read a deck. A deck now inherits that, as `test_a_copy_that_a_finished_step_has_read_*` shows.
In an earlier release's folder, rank 0's decks count as read. A copy of which the solver takes only the size is not read, so it now goes unchecked, though `29a4b4a2` checked rank 0's. It cannot be told from a log.

The new outputs at first raced with an accepted list for that file, and could replace it. The old deck then passed for the job's, as `a_deck_is_checked_however_it_is_handed_over` showed now and then. Only one of the two is written now.
