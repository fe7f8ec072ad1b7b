# Ranks were ended though they held what the only copy had lost

**Found by** a model that wrote none of the code, testing other reports' leads.

**How it showed.** A data file of a job on one host was cut short, or was deleted on NFS from another host, which makes its descriptor stale. The job ended its ranks, and no launch could resume it.

**Cause.** The only answer to damage was a restart from the other copy.

**Fix.** The store marks such a file as lost, and writes on to new ones. A rank that stands at a cut is told which of its streams have bytes there, and hands them over whole. They replace that cut's edits,
and the vote waits for them. So that it is still there to be asked, a rank with one copy now waits for its agent's word after each ordered cut. A replay of the index passes over a missing file that later cuts no longer need.
A lost index is written again from memory.

**Weighed and dropped.** Voiding a damaged cut and ordering another would have needed the leader, and cannot help ranks that await that very cut.

**Cost.** With one copy, an ordered cut waits for a `stat` of each file. Under `--commit-every`, one image a second does. The agent keeps each rank's part of the list of inputs.

**Still open.** Bytes that were only on the disk cannot come back. Ranks that wait for a point have [a fix of their own](L18-a-waiting-job-did-not-save-again-what-it-had-lost.md).

**Tests.** `ranks_save_again_what_an_only_copy_has_lost` and the three after it, in `crates/cli/tests/end_to_end/faults/cleaners.rs`.
