# `status` says running beside a frozen host

**Found by** a model working on the project, and repeated on the real programs by another.

**How it shows.** Three hosts share a job's folder. The leader is suspended, and the others are stopped by a signal. `hashferry status` says `running` for as long as the suspended process lives. No data is at stake.

**Cause.** The newest status file says `stopped`, but a folder is still locked. `status` takes that for a new launch that has yet to write its own file.

**Fix.** A launch that lives touches its claim at every beat. If the file says that the job has ended, `status` watches the claims for three beats, and passes over those that stay untouched.

**Test.** `status_says_stopped_beside_a_frozen_leader`, in `crates/cli/tests/end_to_end/seeing.rs`.
