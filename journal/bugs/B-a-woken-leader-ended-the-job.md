# A woken leader ended the job that had taken it over

**Found by** the independent check, in trial `writes-42771-0`, twice of twice. No data was lost.

**How it showed.** Under `--machines`, machine 0 was frozen inside `world.write`, and the others took over. When it woke, the whole launch exited with 75 and "cannot write to out".

**Cause.** The woken rank was fenced, and rightly failed. But a leader forgives the time that it has slept through, so the reports from before the pause looked fresh and passed for a quorum.
It ended its stale attempt with the rank's failure, and the launcher took a verdict with a quorum for the job's.

**Fix.** After a pause, a leader acts on a failure only once a majority has answered a directive that it sent after waking. By then it has heard of any better leader. If no majority answers
within two lulls, the old reports have aged, and its verdict has no quorum.

**Why the failure is not just dropped.** A leader that slept and was not taken over must still end the job with it.

**Tests.** `a_failure_that_a_leader_finds_as_it_wakes_ends_the_job_only_if_it_still_leads`, in `crates/agent/src/simulation/outages.rs`, tries both cases. The two tests of a woken machine in
`crates/cli/tests/end_to_end/written_files.rs` failed before the fix.
