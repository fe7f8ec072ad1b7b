# A longer list waits for a cut between old hosts

**Open.** No fix has been tried.

**Found by** a model that wrote none of the code, testing cuts.

**How it shows.** A job of three hosts resumes on four while two of the old hosts are cut apart. Neither is left out. The job waits, and exits with 75. Nothing is lost, and `94b79f1` does the same.

**Likely cause.** As with [a cut at the added host](H-a-cut-beside-a-new-host-used-up-the-restarts.md), that host has no vote until it has been enrolled. The cut ends the attempt of all before then, and without one end the rest lack votes.

**What to try.** Let an attempt of all reach `Enrol` before `cut_pair` ends it.

**Test.** `known_issue_a_longer_list_goes_on_despite_a_cut_between_old_hosts`, in `crates/agent/src/simulation/cuts.rs`, is expected to fail.
