# A full disk was reported as too little memory

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** One host refused a job that was yet to be counted, for its disk. The others said that a tiny job needs more than 500 MiB.

**Cause.** Every refusal of a launcher had the kind of error that stands for memory, and the others took that for the end of their trial.

**Fix.** A launcher that has the memory tells the others of a limit instead. The exit status stays 3.

**Cost.** None.

**Test.** `a_host_that_lacks_disk_is_not_said_to_lack_memory`, in `crates/cli/tests/end_to_end/faults/placement.rs`.
