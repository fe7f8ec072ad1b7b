# `test-resume` passed over results that are no text

**Found by** a model that wrote none of the code, testing the operator's tools in 0.3.0.

**How it showed.** A solver forgot to declare a variable, and published a `double`. `test-resume` said that the result was the same, though one run gave 5/3 and the other 1/3.

**The cause.** It read `result` from the launcher's report, and never `result_bytes`.

**The fix.** It reads both.

**Test.** `results_that_are_no_text_are_compared_too`.

**Cost.** None.
