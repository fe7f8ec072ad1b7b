# Refused steps kept a file from ending

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file's `grow` lines that do not fit, each followed by `{"steps": N}`, took longer than an allocation. Eight launches each gave 10 to 30 of 41 replies.

**Cause.** The refusals of points were kept for the next launch, but those of steps were not, so every launch tried them again.

**Fix.** A step's refusal goes into `DIR/answers` too, named by its line and by the circuit before it. It is given again only where the line would add a step, so it can never
deny one that the folder has.

A job with an `operator` had the same fault with steps that fit: each launch propagated every point before a `grow` line again, for an operator that the step replaced at once. That is now
skipped too. An answer that comes just before a `steps` line or a refused step still has its operator made again, since the manual promises that it is there until the next answer. That is open, as `known_issue_nor_before_a_line_that_says_where_to_go_on_from`.

**Cost.** A hash of each `grow` line of a file, and a sync for each refusal.

**Tests.** `a_file_s_steps_that_did_not_fit_are_tried_again_only_with_more_memory` and `a_kept_point_s_operator_is_not_made_again_before_a_repeated_step` in `crates/cli/tests/end_to_end/memory/lines.rs`.
