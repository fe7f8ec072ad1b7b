# A late clock hid an edit between an import and the join

**Fixed** in Python.

**Found by** a model that wrote none of the code, checking what the code assumes of file systems.

**How it showed.** A module was edited just after its import, on a server whose clock was behind, or on a disk that keeps whole seconds. The commit listed the new one, and a restart gave 505 for 10 or 1000.

**Cause.** The agent held the file's `ctime` against its own clock.

**Fix.** The rank's listener stamps each file as it is run, and that stamp is compared with the one at the report. A small source with a time in whole seconds is compared by its bytes too. That also finds a module whose folder
was replaced after the import and then gained a file, which the manual had listed as leaving no trace.

**What lost.** Restarting the ranks whenever code is fresh needs no listener, but would restart nearly every job that follows an edit, and cannot be done inside MPI.

**Cost.** One `stat` for each file that Python runs.

**Test.** `test_an_edit_between_the_import_and_the_join_is_refused_whatever_the_clocks_say`.

**Still by the clock.** A library that compiled code has loaded, if it is overwritten in place before its first report, and an input inside MPI that is edited before the join.
