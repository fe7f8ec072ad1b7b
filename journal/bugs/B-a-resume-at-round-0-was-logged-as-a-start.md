# A resume at round 0 was logged as a start

**Found by** the independent check, in the trial `tight-26137-0`.

**How it showed.** Two jobs ended with 0 in a budget that `plan` refuses. The promise allows that only for a count that was resumed after a fault, and the log said `started` after each restart.

**Cause.** A job that is hit often now [cuts sooner](H7-a-job-that-was-hit-often-crawled.md), often before its first round. The log told a start from a resume by the round alone.

**Fix.** After a commit, a launch logs `resumed from round 0`. That a fault can turn a refusal into an acceptance is a known issue of its own.

**Cost.** None. **Test.** The trial, unchanged, passes. CI runs one of its kind.

A model that wrote none of the code then met a new launch on such a commit, which still said `started`. The leader now tells of a resume in an event of its own.
The test is `a_launch_on_a_commit_at_round_0_is_logged_as_a_resume`, in `crates/cli/tests/end_to_end/seeing.rs`.
