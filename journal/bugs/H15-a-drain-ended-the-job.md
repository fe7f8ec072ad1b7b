# A drain ended the job

**Found by** a model that wrote none of the code, testing placement. Another found the growing job.

**How it showed.** `drain` exited with 0, and the next line did not fit on the other hosts. If they lacked descriptors instead, all exited with 3. Under `--commit-interval 10min`, `drain` took ten minutes.

**Cause.** The proof of room was an attempt that saves or waits for a request, and ranks do either with a fraction of their memory. An agent that could not start its ranks ended the whole job. Nothing hurried the commit that gave the leave.

**Fix.** The others must have room for the largest need in the job's stake before any attempt is made without the host. A limit at the ranks' start fails only the attempt. The awaited commit becomes urgent after three beats.
A later tester found that one refused line then barred every drain. The next attempt read back what that line had built, and reported it as a need. An attempt that follows a refusal now leaves that out, but a second restart before the next commit still counts it.

**Cost.** A drain is refused if the others could hold the finished build but not its peak.

**Tests.** `no_attempt_is_made_without_one_whose_memory_the_job_has_needed` and `a_drain_does_not_wait_for_the_commit_interval` in `crates/protocol/src/simulation/drains.rs`, and `a_drain_is_refused_if_the_others_lack_the_files_for_its_ranks` in `crates/cli/tests/end_to_end/faults/placement.rs`.
