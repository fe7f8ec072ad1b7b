# A failed look at a job's file stops a sound job

**Partly ended:** a failed look [no longer passes for a change](../a-job-is-a-list.md). One that lasts still ends the job with 75. What follows is how it stood before.

**Fixed** for a failure that passes within half a second. **Open** for one that lasts.

**Found by** a model that wrote none of the code, testing [the fix for failed looks](W-a-failed-stat-unchecked-a-file.md).

**How it showed.** One `ESTALE` was enough for each of these:

1. The job exited with 75 just after it had written over an old output. The same command was then refused with 2 for that file.
2. On a host that was returning, it ended the job on two healthy hosts.
3. As the job updated a file of its own, it made that pass for an input, and the resume was refused with 2.

**Cause.** The first failure was believed. After one the guard writes no record, not even of the job's writes, and its refusal is one for the whole job. A watched file's failed look shows no write.

**Fix.** A look or a read is tried again after 50 and 450 ms, as the store's reads are.

**Cost.** Cuts wait up to half a second for a look that fails. After one has failed in all its tries, that thread's looks get a single try for 30 s, so that a dead mount with many modules costs that only once.

**Still open.** A lasting failure does all three. No fix was built: a partial record, or a host that leaves by itself, changes what other hosts rely on.

**Tests.** In `python/tests/test_failed_looks.py`, `test_one_failed_call_stops_no_job` fails without the fix. The two tests of a `lasting_failure` are expected failures, as is the one in `sources/usage.rs`. The older tests there now fail all three tries as well.

**The fix caused a wrong answer, now fixed.** A tester of it, a model that wrote none of the code, replaced a module between a failed read and the next try. On NFS, a replacement is what causes `ESTALE`.
The record got the new bytes under the old stamp while the rank ran the old ones, and a resume mixed both with status 0. A later try's digest now counts only if the file's inode, size and time of writing are still the same.
Otherwise the file goes by its old size and time, as a large one does, so a replacement with the same bytes needs `--accept-changes`.
`test_a_module_that_is_replaced_between_two_tries_does_not_pass_for_the_loaded_one` fails without that.
