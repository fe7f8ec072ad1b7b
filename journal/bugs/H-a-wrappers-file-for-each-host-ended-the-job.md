# A wrapper's file for each host ended the job

**Fixed**, but for the cases at the end.

**Found by** a model that wrote none of the code, holding sound jobs of `396046d6` against drains and upgrades.

**How it showed.** A wrapper passed `node.$HASHFERRY_MACHINE`. A drain or a lost host ended the whole job with 2.
And an old job's own log in `sh -c` became an input under `--accept-changes`, and stopped the job at its next write.

**Cause.** A rank that got other files counted as a change by the user, even if it had only moved. The rule for files that an earlier release had not listed did not hold once a change was accepted.

**Fix.** In a take-over, a rank that has moved and gets other files makes the others wait, as a missing library does. A drain is then declined, and the job goes on. The rule for old files also holds under `--accept-changes`.

**Cost.** In that one launch, an edit to such a file passes for the job's own work if the file is younger than the folder.

**Tests.** `the_others_wait_for_a_host_whose_wrapper_passes_its_own_file` and `test_a_file_within_a_word_may_be_the_jobs_own_though_a_change_is_accepted`.

**Still refused.** Such a rank cannot move, since its files [may be shards](W-a-rank-moved-to-another-hosts-shard.md). And an old job's log that differs between hosts looks like an input that does.
