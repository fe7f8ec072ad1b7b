# Writing the same bytes made a user's module the job's

**Fixed.**

**Found by** a model that wrote none of the code, testing [the rule that a user's module must keep its bytes](W-an-edited-module-passed-for-generated.md).

**How it showed.** A module was on record as the user's. In the second launch a wrapper copied the same bytes over it, and in the third an edited version. The third resumed with status 0 and a mixed answer.

**Cause.** `Code::add` took any file that was written after the ranks had started for the job's. The second launch showed no change, so it was admitted, and recorded the module as generated.

**Fix.** A file stays the user's while it has the bytes that are on record as the user's. Only an accepted change makes it the job's.

**Cost.** A job that generates a module which its first launch found ready needs `--accept-changes` once, when the bytes first differ.

**Test.** `test_a_module_stays_the_users_when_a_start_writes_the_same_bytes` in `python/tests/test_changed_modules.py` fails without the fix.
