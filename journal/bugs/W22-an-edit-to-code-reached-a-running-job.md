# An edit to code reached a running job

**Fixed.**

**Found by** a model that wrote none of the code, checking what the code assumes of Linux.

**How it showed.** `cp new.so libmodel.so` under a running job committed 1010 for 20. An edit to `solver.py` reached the workers of a pool, and gave 202 for 4.

**Cause.** A rank was taken not to read its code again. But a mapping shows each write to its file, and a child loads anew.

**Fix.** All loaded code is looked at before each vote. Letting a rename pass would spare those who rebuild under a job, but a child would load the new file, and nothing tells whether one will.
A plain `stat` will do even on NFS, since no process of a host can have seen more than its cache has. A new hard link is forgiven if the bytes are the same, since conda and uv link one file into every environment.

**Cost.** Rebuilding or editing loaded code now stops the job, with its last commit good. Each vote takes one `stat` for each file of code. Those of 3,000 modules took 12 ms from Python, on a local disk.

**Tests.** `test_an_edit_to_code_that_is_loaded_already_stops_the_job_before_it_commits` and `a_program_that_is_rebuilt_while_the_job_runs_stops_it`. Both had asserted that the job goes on.

**Still unseen.** An input in `/dev/shm` that is edited through a map and changed back. A lease would show that someone has it open for writing, but so has every `numpy.memmap` by default, and those jobs are sound.
