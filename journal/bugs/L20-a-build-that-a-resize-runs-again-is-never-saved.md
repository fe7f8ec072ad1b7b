# A build that a resize runs again is never saved

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** After a resize, a long `build` with inner steps runs again. A kill after 22 s lost all 22, and nothing warned. The old commit stayed whole.

**Cause.** A solver passed no safe point until it had arrived at the place of its commit.

**Fix.** Such a build now has safe points, and their cuts are provisional. One holds the place so far, the new layers and the parts that the build may read. A resumed run catches up with it, and from there
with the old commit. The agents had always fetched the old ranks beside a provisional cut, and now offer them too.

**What was weighed.** Copying the old ranks' state into the cut would have needed no agent, but a third copy on disk.

**What it cost.** The cuts. A resize that is refused late leaves them in the folder until its next commit.

**Tests.** Those in `python/tests/test_resumed_resizes.py`. The drawn programs of `drawn_programs.rs` now stop within such builds too.
