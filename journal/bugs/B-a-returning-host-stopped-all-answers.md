# A returning host stopped all answers

**Found by** a study of the main job under faults.

**How it showed.** Four hosts served points, and a fifth came back over a link of 1 Mbit/s. No answer came for 44 s, while it fetched 5 MiB. No timeout bounded that, and nobody was named.
Drains stopped the job in the same way.

**Cause.** The leader ended the ranks first, and the fetch was a step of the next attempt.

**Fix.** Machines copy their blocks ahead, while the job runs. The gap in that case is 0.6 s. [The design's entry](../catching-up-behind.md) has the options, the wrong guesses and the figures.

**Cost.** A member that will gain ranks holds them beside its running job for a while, if it has the room. A drain takes about one answer longer.
A host that returns with too little disk is now left out as full, where it could once keep a vote without ranks.

**Tests.** `simulation/catching_up.rs`, which catches a return before the copying and a block that is taken for another, and `faults/catching_up.rs`.
