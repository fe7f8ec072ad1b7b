# `converge` dropped its operator's name

**Found by** a model that wrote none of the code, testing the driver.

**How it showed.** `operator_parts` was given `None` for the name, and so handed over another job's terms.

**Cause.** The name stands beside the evaluations in the result, and only those were read.

**Fix.** It is passed on, at no cost.

**Test.** `test_converge_names_its_operator` in `python/tests/test_later_calls.py`.
