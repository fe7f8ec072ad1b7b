# A build with no link-time optimisation outgrew its plan

**Found by** the independent check, in the trial `afresh-36269-0`, on a release build with link-time optimisation off.

**How it showed.** A `pauli` job that had resumed at `plan`'s budget of 5,445 KiB stopped with 3, after commits: "memory that the solver did not reserve". It repeated in 3 of 24 runs of that job.

**Cause.** A rank's code counts in its size, and the prediction has a constant for it. The fixes have made the program larger. That job's worst rank took up to 5,288 KiB under 94b79f1, and then up to 5,520.
With link-time optimisation, as in the README's build, it takes 4,924. But Cargo's default has none, so a Rust solver of one's own would be built the larger way.

**Fix.** A propagator's need has 192 KiB more for its code. The job then finished 48 times of 48, in at most 5,504 of 5,637 KiB.

**What failed.** Adding that to every rank's constant took two predictions of synthetic jobs over 1.5 times their peaks, which two tests forbid.

**Cost.** `plan` asks for 192 KiB more a rank for a `pauli` job, but for the smallest.

**Test.** `so_does_one_that_runs_much_of_the_code`, in `crates/cli/tests/end_to_end/platform/floor.rs`, has that trial's job.
