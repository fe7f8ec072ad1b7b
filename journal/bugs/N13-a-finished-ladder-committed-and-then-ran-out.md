# A finished ladder committed, and then ran out of memory

**Found by** a model that wrote none of the code, checking a record of requests against the promises.

**How it showed.** A finished `--fit` with an `operator` was launched again with less memory. It reported commits, and then ended with 3. With the old budget, it had to repeat its last rung.

**Cause.** A rung's terms are saved as spare work, which a launch drops if they do not fit. But this job writes its operator from the last rung's, so it made them again, with no trial.

**Fix.** Once such a ladder has ended, its terms are no longer spare. A launch that cannot hold them is refused, and the commit stays. If they must be made again, as after a resize, the job is on trial meanwhile.

**Cost.** None was looked for, since no hot path changes.

**Test.** `a_finished_ladder_whose_operator_does_not_fit_is_refused_and_keeps_its_terms`, which failed without the fix.

**Still open.** A ladder does not count the operator's files against the disk. Two ways were weighed, and neither was built. Giving a rung up when the write fails would let a disk that is full for a moment change the answer for good.
Counting the files against the state's disk would end ladders early whose operator goes to a larger one.
