# Refusals left their default folders

**Fixed** on one host, for a job without `--points`.

**Found by** the model that ran the largest jobs.

**How it showed.** Each refused launch without `--dir` left a folder of up to gigabytes. They stayed after the job had finished with a larger budget.

**Cause.** A refused trial must keep its folder, since it can go on there. Nothing said when that had become useless.

**Fix.** The folder gets an empty file that is named after the job and its settings for errors. A launch that has delivered that job's result removes such folders, and names them. One that the user has given as `--dir` loses the file.

**What lost.** Removing the folder at the refusal would lose finished points. Going on in it unasked would make a verdict depend on earlier launches, since a resumed trial can need less than a new one.

**Cost.** One more listing of the temporary folder, at the end of a job.

**Test.** `the_folders_of_a_jobs_refusals_go_once_it_has_finished`.
