# One failed read disowned a file of points

**Found by** a model that wrote none of the code, testing failed reads.

**How it showed.** A read of a file of `grow` lines failed once, at the launch. The job went on, and the same command was later refused, as if another input had made the folder's steps.

**Cause.** A file is first read through to name it. An error there passed for its end, so its steps were stored under the name of a part of it.

**Fix.** An error of the system in that reading ends the launch before any line is taken, and the same command then works. A line that is too long is still met in its turn, since it is so at every reading.
The other reads nearby either end the launch, or cost only kept answers, which are then found again.

**Cost.** None.

**Test.** `a_file_that_could_not_be_read_through_makes_no_steps`, in `crates/cli/tests/end_to_end/points_files.rs`.
