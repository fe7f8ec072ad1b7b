# A job that had grown to its budget stopped for memory

**Found by** a model that wrote none of the code, growing jobs until their steps were refused. No fault was needed.

**Cause.** Only work for a line could be refused, and a job also works before its first line and after its last.

| how it showed | why | fix |
| --- | --- | --- |
| The same command exited with 3 before its ready line. | The operator of the whole grown circuit was made again, which can take more than the steps did one by one. | If that does not fit, the ready line has a `warning` in place of an `operator`, and the job serves. |
| Every line had its reply, and the job exited with 3. | The terms of the last step filled the budget, and the last commit found the process over it. | Terms that leave a rank under 1/32 of its budget and 256 KiB are dropped before that commit. |

**Cost.** One reduction at the end. The next launch of such a job passes its gates again, as it would have had to with the same budget.

**Tests.** `a_grown_job_whose_operator_no_longer_fits_still_serves` and `a_job_that_has_grown_to_its_budget_ends_well` in `crates/cli/tests/end_to_end/memory/lines.rs`.
