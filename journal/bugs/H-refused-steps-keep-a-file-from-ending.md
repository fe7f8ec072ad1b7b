# Refused steps kept a file from ending

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file's `grow` lines that do not fit, each followed by `{"steps": N}`, took longer than an allocation. Eight launches each gave 10 to 30 of 41 replies.

**Cause.** The refusals of points were kept for the next launch, but those of steps were not, so every launch tried them again.

**Fix.** A step's refusal goes into `DIR/answers` too, named by its line and by the circuit before it. It is given again only where the line would add a step, so it can never
deny one that the folder has.

**Cost.** A hash of each `grow` line of a file, and a sync for each refusal.

**Test.** `a_file_s_steps_that_did_not_fit_are_tried_again_only_with_more_memory` in `crates/cli/tests/end_to_end/memory/lines.rs`.
