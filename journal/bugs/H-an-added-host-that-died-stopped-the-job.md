# A host that died before the first commit on a longer list stopped the job

**Found by** a model that wrote none of the code, testing changed host lists.

**How it showed.** A served job on three hosts was launched on five. One died before the first commit there. The other four exited with 75.

**Cause.** A take-over needed a record of the present list, and added hosts count only from their first commit.

**Fix.** It also goes on if the folders present are enough for both lists: the old ones for the old list, and with the added ones that have caught up, for the new. They then know of a commit on either.

**Cost.** None. A longer list still needs every host for its first attempt.

**Tests.** `the_others_take_over_from_an_added_host_before_the_first_commit_on_the_longer_list` and `the_old_hosts_alone_do_not_take_over_a_longer_list`, in `crates/agent/src/simulation/votes.rs`.
