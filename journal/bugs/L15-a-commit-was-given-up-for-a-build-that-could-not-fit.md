# A commit was given up for a build that could not fit

**Found by** two models that wrote none of the code, one testing placement and one checking a record of requests.

**How it showed.** Two partners of five full hosts were rebooting. The others gave up the commit, ran out of memory in the new build, and exited with 75. With all hosts back, the job began at round 0.

**Cause.** The leader asked only what the launchers knew of the job's size as they started. For a job that counts itself as it builds, that is nothing, and nothing always fits.

**Fix.** Ranks tell each need that they are admitted on, and the largest charge of any rank after each request. The leader keeps the highest in the job's *stake*, which is the ledger's eighth frame, and is written with every record.
While hosts are only away, a new build takes a need that covers the whole build, or else hosts that have lost no memory, as with spares. The disks must have the room too.

Three figures would not do:

- The admitted need alone is 0 for a job with no gradient.
- A resumed job's count leaves out its build. So the stake notes whether it was watched from round 0, and a trial that resumes is charged the largest resident size seen before.
- Resident size alone is too high, since shelves borrow all spare memory.

If all hosts are there and the job still cannot build again, it now says after one timeout that the commit is lost. It used to call a host absent, and to wait out its restarts.

**Cost.** A job waits for its hosts, where it used to try, if its count is unfinished or its build was made by an earlier release. A job with no gradient and no `--points` is counted until its end, unless it has `--count`.
The largest charge rides on a reduction that each request already made.

**Tests.** `it_keeps_its_commit_if_building_again_would_lose_something_or_fail` in `crates/protocol/src/simulation/rebuilds.rs`. The oracle used to forgive any announced build. `absences.rs` now holds each against the true rooms, cuts and times.
