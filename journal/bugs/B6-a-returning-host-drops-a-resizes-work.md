# A returning host's newer `provisional` file drops a resize's saved work

**Open.**

**Found by** a model that wrote none of the code, testing resizes under faults.

**How it shows.** Three hosts are killed while a resized job saves its count, when one alone has written the newest `provisional` file. The other two take over from the commit before, and are killed before their first save.
When all three are launched again, the build begins again from the old commit. That stays whole, and no answer is wrong.

**Cause.** The leader surveys only the newest provisional commit that any member names. The two dropped their ranks of it when they sealed their stores. The one before is whole, but nobody looks for it.

**Not tried.** The leader could survey each commit that a member names, newest first, until one is whole. Members and the leader tell surveys apart by the recorded commit alone, so this changes the protocol.

**Test.** `known_issue_a_trial_survives_the_return_of_that_machine`, in `crates/agent/src/simulation/resizes.rs`, is expected to fail.

**It can also make a take-over wait.** If the others go on without a host while one of them names such a dropped cut, they wait for the absent host to bring the rest of it, even under
`--take-over`. That came with the wait for hosts that may hold a provisional commit. Falling back to the next cut that a member names should mend both.
