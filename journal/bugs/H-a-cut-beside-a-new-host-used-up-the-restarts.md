# A cut beside a new host used up the restarts

**Found by** a model that wrote none of the code, testing cuts.

**How it showed.** A job resumed with a spare, or on a longer list, while the new host and one other were cut apart. After one timeout it spent its ten restarts in half a second, and exited with 75. Nothing was lost.

**Cause.** The end that was left out had a vote that the rest needed, and the other end was never tried. So the leader [began an attempt with all](H-a-restarted-host-beside-a-cut-stopped-the-job.md), again and again.
The cut was a timeout old, and ended each at once.

**Fix.** If one pair is cut apart and the rest lack votes, the other end is left out, provided that the rest can then resume. It is never the host that reads the points. An attempt with all is not made once every agent
has adopted a record and the cut is a timeout old. The job waits, and goes on when the cut heals. The rules of voting are as before.

**Cost.** None measured.

A cut that keeps an added host from fetching its ranks was [mended later](H-a-longer-list-waits-for-a-cut-between-old-hosts.md). With several cuts, only one choice of machines is tried.

**Tests.** In `crates/agent/src/simulation/cuts.rs`, all failing without the fix: `a_spare_that_is_cut_from_its_source_is_the_end_that_is_left_out`, `a_job_that_needs_both_ends_of_a_cut_waits_for_it_to_heal` and
`and_names_the_cut_if_it_does_not`. The tester's script showed both of its cases before the fix, and after it each job
went on with one restart.
