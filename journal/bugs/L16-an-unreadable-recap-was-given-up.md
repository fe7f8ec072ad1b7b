# An unreadable recap was given up

**Found by** a model that wrote none of the code, following other reports' leads. Another, testing the operator's tools, found the same loss after folders were gathered on one host.

**How it showed.** Reads of `recap` failed with EIO at a launch without `--points`. It committed and ended with 0, and the grown steps were gone.

**Cause.** The read dropped its error, and only a launch that could grow missed the file.

**Fix.** The recap is judged like a rank of a commit. If hosts are away, the job waits. If a read has failed, it exits with 75, even under `--accept-loss`. If every copy is gone, it takes that option, and the log says what is given up.
Folders that a shorter list has inherited are searched too.

**Cost.** Without `--points`, a job that never grew also needs the option if all of its empty recaps are gone.

**Tests.** `one_machine_that_is_given_the_others_folders_finds_the_steps_there` and `nor_do_they_go_for_a_failed_read_or_another_p_or_a_launch_that_cannot_grow`, in `crates/protocol/src/simulation/rebuilds.rs`.
