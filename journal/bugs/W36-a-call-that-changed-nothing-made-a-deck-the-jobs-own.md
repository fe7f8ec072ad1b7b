# A call that changed nothing made a deck the job's own

**Found by** models that wrote none of the code, testing solvers' habits.

**How it showed.** A solver ran `touch deck`, or tried to link a default deck over the user's. An edit then resumed with status 0.

**Cause.** Each call was logged as a write before the kernel had answered it.

**Fix.** A change counts once the kernel has said so, or once it shows at its name. A file that is opened to be written, and keeps its bytes, is the job's own only when those bytes have changed, or its time has with no call that sets it.

**Test.** The cases with `touch`, `ln`, `mv -n` and `mkdir` in `test_a_change_to_what_a_finished_step_has_used_is_refused`.

**Cost.** An open for writing takes about 50 µs in place of 20. An older log that the job opens to add to, and reads before its first write, counts as an input.
