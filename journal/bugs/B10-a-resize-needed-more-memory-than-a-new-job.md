# A resize needed more memory than a new job

**Found by** two models that wrote none of the code, testing memory and the operator's tools.

**How it showed.** A table with rows of 64 KiB ran in 40 MiB at P = 8, and took 200 MiB to be resized to it. A checked job with 10,000 points was refused at the budget that `plan` gave, by about 1%.

**Causes.** A share of a table was sized by its keys, and had at least 8 KiB of them, whatever their rows weighed. A resized job builds while it holds the results of its propagations, which a new
job has only after its build.

**Fixes.** The keys' shares fix the new slots, so they stay. Rows that are too wide for one round are sent a few at a time, each with the slot that its key was given. A count has room for all
results beside the build.

**Cost.** One reduction for each share of a column, and two more rounds for every 64 KiB or more of wide rows. A checked job's count can grow by its results, about 35 bytes a point over all ranks.

**Tests.** `python/tests/test_resizing.py`, and `the_count_of_a_checked_job_has_room_for_all_of_its_results_beside_the_build`.
