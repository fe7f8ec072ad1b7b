# A sick disk gave status 2, and a new start was not announced

**Found by** a model that wrote none of the code, testing the operator's tools. Neither fix costs anything.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| When `statx` on the job's folder failed with ESTALE, the launch said "File exists", and exited with 2. | A folder that could not be looked at was made again. | The error of the look is given, with 75. | `a_folder_that_a_sick_disk_cannot_look_at_is_no_mistake` |
| With its only ledger lost, a job under `--accept-loss` began again, and logged only "started". | Only a survey told of going back, and there was no commit to survey. | It names the ledger, and says that it goes back to round 0. | `accepting_the_loss_of_the_only_ledger_says_that_the_job_begins_again` |

Such a job still does not look for a whole cut in its index. The solver's fingerprint went with the ledger, so nothing would show that the cut is this solver's.
