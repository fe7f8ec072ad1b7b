# A served job gave up though it answered

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A served job with no gradient answered other circuits, which need no commit. It used up `--max-restarts`, though a line was answered between any two faults.

**Cause.** Such a line takes several requests, so only its reader knows when it has ended. A launcher said so, and `ask` had no way to.

**Fix.** A client tells the desk when a line has its reply.

**Cost.** One message of under 40 bytes a line.

**Test.** `a_line_that_needs_no_commit_counts_as_progress`.
