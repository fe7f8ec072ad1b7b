# A stop between two orders of a line committed nothing

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** SIGTERM came while a job with many grown steps evaluated a point. It said that it commits and stops, and made no commit.

**Cause.** Such a point takes one request for each part. The launcher gave none after a signal, and the leader took ranks that wait for ranks with nothing to save. A drain and a host's return made the same mistake.

**Fix.** Rank 0's agent reports the safe point after which it asked. If that is beyond the commit, the leader waits three beats for the next request, and the launcher of a job that grows goes on giving them.

**Cost.** A stop may take three beats longer, and may answer one more line.

**Tests.** `a_stop_between_two_orders_of_a_line_commits_the_first`, in `crates/protocol/src/simulation/drains.rs`.
