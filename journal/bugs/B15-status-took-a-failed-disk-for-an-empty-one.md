# `status` took a failed disk for an empty one

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** On a host whose reads failed with EIO, `status` said that the folder holds no job.

**Cause.** It dropped the errors of its reads.

**Fix.** If it finds no job and a read fails for any reason but a missing file, it gives that error, and exits with 1.

**Cost.** None.

**Test.** `status_does_not_take_a_folder_that_cannot_be_read_for_an_empty_one`, in `crates/cli/tests/end_to_end/faults/placement.rs`.
