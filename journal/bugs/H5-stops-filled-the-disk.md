# A stop filled the disk that `plan` asked for

**Found by** a model that wrote none of the code, testing stops and resumes on small disks.

**How it showed.** A `pauli` job with 3% more disk than `plan` asks for was stopped and resumed. Every later launch filled the disk before its first commit.

**Cause.** The plan and the first cuts within an evaluation went into the same files. Those cuts could be freed only by copying the plan, beside two more cuts.

**Fix.** Each large stream that is new in a cut has files of its own, since nothing shows yet which will last. And the cut after a large one begins new files. So files die whole, and the plan is never copied.
Over twelve stops the folder of that job now stays under 24 MiB, of 39 that `plan` asks for. Another model had filled the disk by killing ranks late in a build, and its script now passes 30 trials of 30.

**Wrong guess.** New files for each large cut alone did not help, as the plan and a cut within an evaluation often come in one cut. Leaving the old files as a cut ends, and not as the next begins,
would have had the rule against many small files copy every large cut.

**Weighed and dropped.** Punching holes frees any garbage with no copy, but not on every file system, and a mistake there destroys data.

**Cost.** A cut with large new streams has up to 16 more files to sync, and writes each stream to fewer files at once. A synthetic job of 8 million terms under `--commit-every 20` took 18.0 to 20.2 s of CPU, for 18.6 to 19.0 before, on a loaded machine, and wrote 8% less.

**Test.** `a_lasting_stream_is_neither_copied_nor_kept_among_garbage`, in `crates/agent/src/store/tests.rs`.
