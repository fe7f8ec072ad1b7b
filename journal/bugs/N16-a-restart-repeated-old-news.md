# A restart repeated old news

It had been listed as a known bug, with no note of its finder.

**How it showed.** Each restart repeated the job's warnings.

**Cause.** Only the ranks knew what they had said.

**Fix.** Rank 0's agent keeps each warning, and drops the first one like it from later ranks. A new agent gives it once more.

**Test.** `a_restart_does_not_repeat_a_warning`, in `crates/cli/tests/end_to_end/faults/placement.rs`.
