# One failed look picked another program of `PATH`

**Fixed** for a failure that passes within half a second.

**Found by** a model that wrote none of the code, testing failed calls.

**How it showed.** Two folders of `PATH` had the program, and one look at the first failed with `ESTALE`. The record got the second while the ranks ran the first, so the unchanged job's resume was refused with 2.

**Cause.** The search passed a folder at its first failure.

**Fix.** That look is [tried again](H-a-failed-look-stops-a-sound-job.md) like the others.

**What failed.** The first version also tried the relative path after a denial, which `execvp` does not. Below a private folder it recorded a program that no rank ran, and missed an edit to the real one.

**Cost.** A dead mount in `PATH`, ahead of the program, delays a launch by half a second. That thread's looks then get a single try for 30 s.

**Tests.** In `python/tests/test_failed_looks.py`, `test_one_failed_look_does_not_pick_a_later_program_of_the_path` fails without the fix, and `test_nor_is_one_picked_that_only_a_relative_path_reaches` with its first version.
