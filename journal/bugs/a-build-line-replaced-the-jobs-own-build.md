# A `build` line replaced the job's own build by itself

**How it showed.** A client of a served job sent a `build` line with the job file's own parameters. Every other client's points were then refused as `replaced`, though the manual says that such a line replaces nothing. No number was wrong.

**Cause.** Builds are told apart by a digest of their point and slope floor, but the job's own has the digest 0. So it had two names. A floor that was written out and equal to the file's gave a third.

**Fix.** A client that shares a job leaves out a floor that is the file's, and gives the file's own point the name 0. The ranks could have compared the points instead, but each would read the whole point for that, and notes already hold names.

**Cost.** One comparison of the point for each `build` line.

**Test.** `a_build_line_for_the_job_files_own_build_replaces_nothing_and_can_bring_that_back`, which failed before.
