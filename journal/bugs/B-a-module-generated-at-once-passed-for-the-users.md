# A module that was generated at once passed for the user's

**Fixed** for the machine that writes it. [Other machines that share its folder](B-a-module-generated-for-several-machines-is-refused.md) can still refuse it.

**Found by** a model, while it checked the remedy for that other bug.

**How it showed.** On one machine, a wrapper's first line wrote a module, with other bytes each time. The resumes of 4 jobs in 10 exited with 2, and said that the module had changed.

**Cause.** The ranks' start was read from the exact clock, but files get their times from one that moves in ticks. A file that was written within the same tick looked older than the start.

**Fix.** Ranks start only once the clock of files has reached the noted time. No rule is loosened.

**Cost.** Each attempt starts about a tick later, which is 1 to 10 ms, and never over 20. A filesystem with coarser times, or a server with another clock, can still show the refusal.

**Test.** `test_a_module_that_a_wrapper_generates_at_once_blocks_nothing` in `python/tests/test_changed_modules.py` fails without the fix.
