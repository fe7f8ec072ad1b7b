# A restart repeated old news

It had been listed as a known bug, with no note of its finder.

**How it showed.** Each restart repeated the job's warnings.

**Cause.** Only the ranks knew what they had said.

**Fix.** Rank 0's agent keeps each warning, and drops the first one like it from later ranks. A new agent gives it once more.

**Test.** `a_restart_does_not_repeat_a_warning`, in `crates/cli/tests/end_to_end/faults/placement.rs`.

## The job was counted again

When rank 0 moved, a job that was built logged `counting the job as it builds`. Only rank 0's old agent had known the need on which it was admitted. The leader now keeps that too, and gives it to every member.
`a_job_is_not_counted_again_when_rank_0_gets_another_agent` is in the same file, and failed before.
