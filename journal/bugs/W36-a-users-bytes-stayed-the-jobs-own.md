# A user's bytes stayed the job's own

**Found by** models that wrote none of the code, testing Fortran and SQLite.

**How it showed.** A failed launch had left an empty deck, which the user filled, and no later edit was seen. And an edit that lay in SQLite's log resumed with status 0.

**Cause.** A name stayed the job's own for good, though the job had left nothing there.

**Fix.** A launch with no commit leaves no marks. A file that the job has left empty becomes an input when its new bytes are accepted. A file that the job has removed must be gone when it resumes, or is refused as it is read.

**Tests.** `test_a_deck_that_the_job_has_only_made_empty_is_the_users` and `test_an_edit_that_lies_in_a_databases_log_is_refused`.

**Cost.** A cache from a launch that made no commit is an input of the next. The file `written` has a third kind of record and grows by appending; 0.3.0's is read as it is.

**A wrong guess.** A removal was first stored at once. A job that made the file again just before its agent died would have been refused, so it is stored when the ranks have ended.
