# Calls on a hung disk escaped the deadline

**Found by** a model that wrote none of the code, with `fsfreeze` and FUSE.

**How it showed.** Nobody was named, for 340 s, in three cases: a network disk whose `statfs` hung, a disk that froze during a first build, and one that hung already at the launch.
In the first, the job ran on and never committed again.

**Cause.** Only the store's own calls were counted. A data file was created with the store's mutex held, which the agent's loop takes during a build. And the folder was locked and read before
anything watched.

**Fix.** Looks at free space and at input files are counted, and so is each `close`. The loop leaves files that it drops to the disk thread. Data files are created under a mutex of their own. Where no
loop runs yet, a `DiskWatch` names the disk after `--timeout`, and ends the process with 75 when an agent would give up. Unlocking is waited for at most 10 s.

**What failed.** At first the new looks shared a counter with the other calls. A disk counts as hung when no call of a kind returns, so a look that returned ten times a second hid a hung `open`. Looks have their own counter now.
A model that tested the fix then found that a job's count and the default folder were read, written and removed with no watch. They have one.

**Cost.** A short-lived thread at each such place.

**The launch's first calls** were left at first. Now the job file, the host file, the secret, a file of points, the opening of a trace, the solver's program and inputs, and the question
what kind of file system the folder is on all have a watch. A pipe or a terminal has none, since it may take as long as it likes. Each piece of a long file counts as a sign of life.
`so_is_one_that_hangs_under_a_file_that_the_launch_reads` holds up the opening of five such files with a lease. The test after it delays a `read` and a `statfs` with `strace`.

**Limit.** `plan` and `reference`, which launch no job of the user's, do not watch their job file.

**Tests.** `a_disk_that_hangs_at_the_launch_is_named` in `crates/cli/tests/end_to_end/platform/folders.rs`, `the_store_answers_while_a_new_file_hangs` in `crates/agent/src/store/tests.rs`, and
`a_look_that_hangs_is_seen_and_those_that_return_hide_nothing` in `stall_detector.rs`.
