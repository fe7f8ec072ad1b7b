# Looks past a quota went unseen

**Found by** a model that wrote none of the code, testing solvers.

**How it showed.** With 200 folders in `LD_LIBRARY_PATH`, a new deck in a listed folder resumed with status 0.

**Cause.** A host kept 4,096 notes, and the loader's misses used them up. Five other limits also meant "pass".

**Fix.** There is no limit on notes, on the names of a listing, on the files of a moved folder, on the files that Python may yet run, or on the writes that a host keeps and looks at.

**Test.** The case with 5,000 looks in `test_a_change_to_what_a_finished_step_has_used_is_refused`.

**Cost.** The agent's memory and the commit grow with the paths that ranks look for, as they did with those that they read. A stop looks once at each file that the attempt has written and kept.
