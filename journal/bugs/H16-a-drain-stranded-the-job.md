# A drain reported success, and the job then stopped

**Found by** a model that wrote none of the code, recording jobs on hosts of unequal memory.

| how it showed | cause | fix |
| --- | --- | --- |
| A host was drained within a count. A later point outgrew the others, and the job ended with 75. | A need that was not yet known passed for one that fits. | The host keeps its ranks until the count has ended. After a timeout the drain is refused, unless each rank keeps its memory. |
| A host was drained onto two whose memory other programs had taken. | Each agent reported what was free at its launch. | While a host asks to leave, each member adds what is free now to what its ranks hold. The lesser figure decides the drain and its layout. |

**Cost.** A long count, such as that of a job with no gradient and many points, can be drained only onto a spare or under a `--memory` that the others have too. SIGINT still makes them take over, with no promise that the job fits.
Waiting for the end of the count was weighed, but that is the end of such a job, and `drain` could not have said why it waited. A drain also takes one more round of reports.

The figure of the moment is not cut by the kernel's and the agent's parts, as that of the launch is. Both are in use by then, and would count twice.

At first it went into every layout. A refused drain could then end a launch that had yet to commit, as too large for its hosts. `a_lack_of_memory_that_it_finds_*` has that.

**Fixed later.** A model that drained three hosts at once saw a needless restart in 19 of about 170 trials, as before these fixes. [Another entry](a-sick-host-cost-minutes.md) has that.

**Tests.** `a_drain_within_a_count_is_refused`, the two after it, and `a_drain_goes_by_the_memory_that_is_free_now`, in `crates/protocol/src/simulation/drains.rs`. `and_while_other_programs_have_taken_their_memory` in `crates/cli/tests/end_to_end/faults/placement.rs`.
