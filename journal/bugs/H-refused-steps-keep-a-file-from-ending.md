# Refused steps kept a file from ending

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it showed.** A file's `grow` lines that do not fit, each followed by `{"steps": N}`, took longer than an allocation. Eight launches each gave 10 to 30 of 41 replies.

**Cause.** The refusals of points were kept for the next launch, but those of steps were not, so every launch tried them again.

**Fix.** A step's refusal goes into `DIR/answers` too, named by its line and by the circuit before it. It is given again only where the line would add a step, so it can never
deny one that the folder has.

A job with an `operator` had the same fault with steps that fit: each launch propagated every point before a `grow` line again, for an operator that the step replaced at once. That is now
skipped too.

An answer that came just before a `steps` line or a refused step at first still had its operator made again, since the manual promises that it is there until the next answer. Now such an answer, of a point or a step, is held back
with the replies after it that take no work. If the next answer is a known one too, it replaces that operator at once. Otherwise the operator is made first, and the held replies are printed after that. A bad line still has it made.
At first a line that could not be read dropped the held replies, as a model that wrote none of the code found. It now ends the input after them.

About 60 random files were each launched three times, in budgets of 10 and 30 MiB, with and without this. The files on disk always had the last answer's operator, unless the job said otherwise, and reruns made a quarter fewer commits. The replies differed in four files,
all after the budget had shrunk: a known answer was given where making its operator had been refused.

**Cost.** A hash of each `grow` line of a file, and a sync for each refusal.

**Tests.** `a_file_s_steps_that_did_not_fit_are_tried_again_only_with_more_memory` and `a_kept_point_s_operator_is_not_made_again_before_a_repeated_step`, with the two after it, in `crates/cli/tests/end_to_end/memory/lines.rs`.
