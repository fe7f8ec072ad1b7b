# Three gaps in the votes

**Found by** a model that wrote none of the code, by reading. The simulation then showed each.

| how it showed | cause | fix |
| --- | --- | --- |
| Under `--accept-loss`, a copy with more attempts and an older commit replaced a whole newer one. | It passed for an attempt that had gone back and was cut short. | The other folder must have promised that attempt. |
| Only the added hosts recorded the first commit on a longer list, and took over. The old list could later resume from before their commits. | Their own record gave them votes. | They vote once a commit on that list is known to have been reported. |
| Two folders were restored beside a spare, and the power failed as they got their votes. The next launch called the commit lost. | One sound folder, one copy and one blank fit no rule. | If every folder holds the very same record, an attempt has settled the matter. |

**Cost.** Between the record and the report of that first commit, the old hosts must be enough by themselves for a take-over.

**Tests.** In `crates/agent/src/simulation/votes.rs`: `accepting_a_loss_does_not_let_an_older_copy_replace_a_whole_commit`, `added_hosts_that_alone_have_recorded_a_commit_do_not_take_over` and
`a_restore_of_two_folders_beside_a_spare_resumes_whenever_the_power_fails`.
