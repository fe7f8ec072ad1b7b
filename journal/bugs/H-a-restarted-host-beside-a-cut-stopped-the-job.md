# A host that was restarted beside a cut stopped the job

**Found by** a model that wrote none of the code, testing cuts. The rule for [disks that go back](L6-a-disk-that-goes-back-votes.md) had caused it.

**How it showed.** Of three hosts, two were cut apart, and the job went on without one of them. The launcher of the third was restarted. All three ran, yet the job exited with 75.

**Cause.** One end of the cut was left out before the votes were counted, and a bare majority needs agents that have kept running.

**Fix.** If the rest are a majority that lacks only that, the leader begins an attempt with all. Until its record is adopted, members need only the leader, so no cut is blamed before then. The next attempt leaves one end out.

**Cost.** One more restart in that case.

**Test.** `a_host_that_is_restarted_beside_a_cut_carries_the_job_again`, in `crates/agent/src/simulation/cuts.rs`.
