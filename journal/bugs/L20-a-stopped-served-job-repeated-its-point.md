# A served job that was stopped repeated its point

**Found by** a model that wrote none of the code, testing served jobs. One that was stopped often enough committed in every attempt, and never answered.

| with | cause | fix |
| --- | --- | --- |
| `"check": true` | No commit held the finished propagation. Making it again dropped the cut evaluation | Commits hold the latest request's propagation |
| any gradient | The commit that an answer waits for lacked the results, and a stop could take it for its own | That commit holds them |
| an `operator` | Each launch wrote the job's own operator, and then that of the last answer again. Both dropped the terms under way | The first line waits until the file's first lines show whether its operator is replaced |

Only the first request of an attempt gets such results, so a point that is sent twice is still evaluated twice.

**Cost.** A served commit also writes each rank's share of one pass's results.

**Tests.** `crates/cli/tests/end_to_end/faults/served_stops.rs`, which stops a job after every commit, and allows no more rounds than an undisturbed one takes.
