# A file that was run again took a refused step for an overflow

**Found by** a model that wrote none of the code, testing jobs that grow.

**How it showed.** A file made two steps, went back to the first, and sent another second step. That was refused, with all that followed. The same file again called the step an overflow, answered
the next point without it, and exited with 0.

**Cause.** A step that differed from the one that the same file had made was taken to have been dropped before that one.

**Fix.** A step's mark says which `grow` line of the file made it, in low bits of the file's name. Only earlier lines count as dropped. Steps that were stored without it keep the old rule. It costs nothing.

**Test.** `a_step_that_was_refused_after_going_back_is_refused_again_when_the_file_is_rerun` in `crates/cli/tests/end_to_end/grown.rs`.
