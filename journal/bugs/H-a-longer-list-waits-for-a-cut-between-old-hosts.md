# A longer list waits for a cut between old hosts

**Found by** a model that wrote none of the code, testing cuts.

**How it showed.** A job of three hosts resumed on four while two of the old hosts were cut apart. Neither was left out, and the job exited with 75. So did one with [a cut at the added host](H-a-cut-beside-a-new-host-used-up-the-restarts.md).

**Cause.** A take-over on a longer list needed votes from a majority of that list, an added host's among them. The cut ended the first attempt before any added host had its vote.

**Fix.** A quorum of the old list already knows the last commit. The longer list's majority matters only for the next one, and every member has its vote by then. So a majority that has adopted a record in this launch may go on, if it has that quorum.
My first idea, to let the attempt of all reach `Enrol`, could not have helped a host that cannot fetch.

**Cost.** None. The first attempt still needs every host.

**Tests.** `a_longer_list_goes_on_whichever_two_hosts_are_cut_apart`, in `crates/protocol/src/simulation/cuts.rs`, replaces two expected failures. The two tests of a job that needs both ends of a cut had used one of those cases, and now cut the only two old hosts apart.
