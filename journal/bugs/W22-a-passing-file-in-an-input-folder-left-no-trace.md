# A file that passed through an input folder left no trace

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A table lay in an `--input` folder for one step, and the answer counted it, with status 0. The folder held a `.py` file.

**Cause.** Python's cache or an output changes such a folder's times, so only its names were compared.

**Fix.** inotify gives each name that the folder gains. One that is renamed to an output is the job's. If the folder holds no output, its times count again too, but for the one change with which `__pycache__` came.

**Cost.** One watch for each such folder. A temporary file that the job makes and removes there needs `--output`. Before, it stopped the job only if a commit fell into its life.

**Tests.** `test_a_file_that_passes_through_an_input_folder_stops_the_job` and the one after it.

**Still unseen.** Another host's passing file, in a folder that the job writes to meanwhile. Network file systems send no events.
