# A rewritten file of points was answered as a mix

**Fixed.**

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** The file was written anew for the next sweep. 6,144 answers were to the old one and 5,856 to the new, with status 0.

**Cause.** It was read as the job went, and never looked at again.

**Fix.** Its size and `mtime` are compared after each read, before any of those lines is used. A file that is moved, removed or replaced by a rename is still whole behind its descriptor, and stops nothing. Nor does an edit once all has been read.

**Cost.** Two calls for each 64 KiB. Lines can no longer be appended to a running job's file.

**Test.** `a_file_that_is_written_anew_stops_the_job_and_one_that_is_replaced_does_not`.
