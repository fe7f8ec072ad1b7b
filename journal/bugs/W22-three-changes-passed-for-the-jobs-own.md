# Three changes passed for the job's own work

**Fixed**, but for the cases at the end.

**Found by** the model that had let them in, as it lifted needless refusals. `29a4b4a2` refused all three.

**How it showed.** A resume ended with 0 after a change to a wrapper's copy of which the solver took only the size, to a file or a computed variable that chose the solver's code, or to a script that the job had written twice.
So did a launch within which such a script was edited.

**Cause.** Each leaves the traces of a sound job: a wrapper's log, a reader for the solver's cache, a script that each step writes.

**Fix.** A cut holds the size of a deck that nobody has read, in place of its digest. Other code at the join passes only within the launch that made the commit.
Python's listener takes the digest of an own script whenever it is run. The file must still have that at its next run and at the job's end, unless the rank has written it since.
A write after the last commit is repeated by the resume, so a crash in between no longer gets the job refused. A model that wrote none of the code had found that refusal.

**What lost.** Taking a file that has only grown for a log would miss a deck that has gained a line. Looking for new files around the solver would refuse every batch job for its log, and miss a flag elsewhere.
Python tells a listener of neither `stat` nor `getenv`. None of these was built.

Letting a later launch add code, and refusing only a swap, would pass `if os.path.exists("cache"): import reader`. It would pass `if os.path.exists("flag"): import tuning` too, in a job that writes a cache.
The two have the same loads, opens, arguments and variables, and differ only in the path of a `stat`. So no rule on what hashferry sees keeps the first and refuses the second.

**Cost.** Two sound jobs need `--output` again, and their tests are now expected failures: one whose wrapper adds to a log that the solver leaves alone, and one that starts a later launch with other code by its own choice.
An edit to a script that only finished steps have run is refused at the job's end, and no longer at its start. The time was not measured.

**Tests.** `test_no_unlisted_file_or_computed_variable_may_choose_other_code` and the four after it.

**A second look** by a model that wrote none of the code found three edits that this fix had let through. The resume ran the edited script and then removed it, or had a child run it and then wrote it again, or first opened it and wrote nothing.
The listener now logs each such run at once, with the file's size and time, and a run of the very file that differed at the join is refused. See `test_nothing_that_comes_with_its_next_run_hides_an_edit`.

**Still unseen.** An edit between a script's writing and its writer's next run of it. A run by its child counts as its own, as `test_a_script_that_a_rank_writes_for_its_child_*` shows.
Another rank's first run binds only later attempts, and only if the file has not changed since within its own, for that rank is not told of the writer's work. See `test_nor_may_one_that_only_another_rank_has_run` and the two after it.
An unlisted file can still choose other code at a restart within a launch.
