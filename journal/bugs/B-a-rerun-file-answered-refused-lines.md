# A file that was run again answered lines that had been refused

**Found by** a model that wrote none of the code, testing jobs that grow.

**How it showed.** A file's first lines were refused for want of `{"steps": N}`, and a later line made a step. The same file again answered the point, and called the `grow` line an overflow.

**Cause.** A file that had made a step was taken to have begun just before that step.

**Fix.** It begins as it did the first time, with the steps that the folder had then. It costs nothing.

**Test.** `lines_that_were_refused_for_want_of_a_place_are_refused_again_when_the_file_is_rerun` in `crates/cli/tests/end_to_end/grown.rs`.
