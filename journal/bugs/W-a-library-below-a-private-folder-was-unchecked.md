# A library below a folder that the user cannot search was not checked

**Ended:** such code [is now checked](../a-job-is-a-list.md), and refused if it cannot be read. What follows is how it stood before.

**Fixed** for libraries. **Open** for a zip file, and for a folder that is closed later.

**Found by** a model that wrote none of the code, testing failed calls.

**How it showed.** The working folder lay below a private one, as after `sudo -u`, and the solver found its library by `LD_LIBRARY_PATH=.`. After a rebuild, the resume gave a mix of both libraries, with status 0.

**Cause.** The kernel names a mapped file by its absolute path. A look at that gave `EACCES`, which counts as absence.

**Fix.** A look, a read or a watch that is denied by an absolute path is made again by the relative path from the working folder, which is how the rank got there. Nothing is refused for a denial,
so a job still runs if its program is execute-only or out of reach.

**Cost.** Two more system calls for each denied path. A file that is out of reach both ways is still unchecked, as when its folder is closed after the rank has loaded it.

**Test.** `test_a_library_below_a_folder_that_cannot_be_searched_is_checked`, in `python/tests/test_failed_looks.py`, fails without the fix.

**Still open.** A tester of the fix, a model that wrote none of the code, edited a zip file below such a folder, and the resume went on with status 0. The rank cannot look at the module's absolute path, so it lists that
and not the archive, and the agent finds no file there. No fix was built. `test_a_zip_file_below_a_folder_that_cannot_be_searched_is_checked` is an expected failure, as is `test_so_is_a_module_whose_folder_is_closed_after_its_import`.
