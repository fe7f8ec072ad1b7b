# Refused steps keep a file from ending (open)

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it shows.** A file's `grow` lines that do not fit, each followed by `{"steps": N}`, take longer than an allocation. Eight launches each gave 10 to 30 of 41 replies.

**Cause.** The refusals of points are kept for the next launch, but those of steps are not, so every launch tries them again.

**Fix.** None. Nothing was tried, for lack of time. Take those lines out, or give a larger `--memory`.

**Test.** `tests/known_bugs/memory/steps_that_do_not_fit_keep_a_file_from_ending.py`, which is expected to fail.
