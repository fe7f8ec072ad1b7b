# A step that stopped its loop had no safe point

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** A plain `for` loop replays a tape of one exchange. Each pass is a loop that stops at its first step. The job made no commit and gave no warning, and SIGTERM saved nothing.

**Cause.** A step that stops its loop returned before its safe point, and the end of a loop had none.

**Fix.** A step that ends its section has its safe point once the result is noted, whatever the kind of section.

**What it cost.** One more safe point for each loop that is stopped. `test-resume` restarts that much more often.

**Test.** The property in `state/place.rs` now requires a safe point after every step of a drawn program.
