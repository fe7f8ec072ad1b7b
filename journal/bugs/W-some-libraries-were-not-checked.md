# Some of a rank's libraries were not checked

**Found by** a model that wrote none of the code, attacking the [checks of a changed program](W9-the-files-of-a-command-were-guessed.md).

**How it showed.** A library was rebuilt after a crash, and the job resumed with it and gave a mixed result with status 0:

| the library | cause |
| --- | --- |
| one of two with the same file name | The record went by that name. |
| one within `site-packages` | Those were left to the list of modules, which has only extensions. |
| one loaded less than a second before the last commit | The agent read the rank's maps once a second. |
| one that is closed again in each step | It is seldom in the maps. |

**Fix.** A library keeps the name that the record has for its path, and a second one of a name goes by its path. Packages' libraries count. Before each commit the agent reads the maps
if the size of the rank's code has changed. Python lists a library that `ctypes` opens by its path.

**What failed.** At first the maps were read before every commit. With NumPy and SciPy loaded that takes 1 ms, and a loop of 500 checkpoints took 4.3 s for 3.1.
A model that attacked the fix found that a solver with `coarse/kernel.so` and then `fine/kernel.so` was refused at a restart between them, as it had been since libraries were first checked.
Now a file that is loaded after the join takes no name that this launch has given to another.

After a new launch at just that point it is still refused, though `94b79f1` resumed it. That stays **open**, and a fix was built and taken out again (`bf8da55`). It recorded how each file was found, and let the second pass if the
search variables were the same, it was older than the first one's rank, no link nearby led to it, and for a module `sys.path` had changed. A model that tested it got mixed answers within the hour: from another checkout, from a turned link
in a folder of its own, and from an editable install that was pointed elsewhere. There are more ways to choose a file than can be listed, and a refusal with a remedy is the smaller harm.

**Cost.** A launch hashes its packages' libraries, within the 1 GiB that it allows for all code. A checkpoint took 3.3 to 3.6 ms for 2.6 to 4.6, in three runs each on a loaded machine.

**Left.** C code that opens and closes a library between two looks is not seen, and the manual says so. Only the loader's audit interface would show it, which must be set before the program starts.

**Test.** The five cases of `test_a_changed_library_is_refused` fail without the fix. `test_a_later_phase_may_load_other_files_of_the_same_names` covers the two phases, with an expected failure for the new launch, and `test_a_file_that_takes_the_place_of_another_is_no_later_phase` what must still be refused.
