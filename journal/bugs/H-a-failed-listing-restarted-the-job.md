# A failed listing restarted the job at its first commit

**Found by** a model that wrote none of the code, testing the fix for [unreadable work of a resize](L5-unreadable-work-of-a-resize-was-dropped.md).

**How it showed.** At a plain resume, one listing of the folder failed three times. The job went on, but restarted at its first commit and blamed the folder. Nothing was lost.

**Cause.** Since that fix, a failed listing passes for a `provisional` that cannot be read. `Settle` removed that file, which had never existed, and took `NotFound` for a failure of the folder.

**Fix.** That removal accepts `NotFound`.

**Cost.** None.

**Test.** `an_unread_name_that_is_not_there_does_not_fail_the_commit`, in `crates/agent/src/simulation/resizes.rs`, fails without the fix. The simulated disk cannot fail a listing, so the test removes a file that could not be read.
The tester's script fails real listings, and passes with the fix.
