# A deck that was staged by a hard link stopped the job

**Found by** a model that wrote none of the code, following users' reports about other tools.

**How it showed.** A solver linked its deck into a temporary folder, read it there and removed the folder. The job ended with 2.

**Cause.** The new name became the input, so its removal was an edit.

**Fix.** A hard link is the job's own, like a copy, and making it counts as reading its source. A file that the job itself has linked, touched or given a mode goes by its bytes, and not by its times.

**Test.** The cases with `os.link` and `touch` in `test_a_jobs_own_files_stop_nothing`, and `test_a_job_goes_on_if_its_files_keep_their_bytes`.

**A wrong guess.** The source first counted only once the link was read. A tester had another host read it, which knew nothing of the source, and got a mixed answer.

**Cost.** A file of the user's that the job links to is an input, even if it is never read. A touched file is hashed again at each vote after its times have changed. An edit to it that is undone between two votes, and that no open sees, passes.
