# The Slurm script had a finished file of points answered again

**Found by** a model that wrote none of the code, testing under a real Slurm.

**How it showed.** One launcher was killed, and the others took over and answered all 6,000 points. The script requeued the job, and the log ended with 12,000 answers.

**Cause.** `srun` gives 137 then, and an earlier fix made the script requeue on that, on the guess that a finished job only prints its result again.
But the kept answers go once their file has ended.

**Fix.** After a killed launcher, a job with `--points` that has finished in this allocation is not requeued.

**Cost.** Slurm lists that job as failed, with 137, since `srun` hides the other statuses. The script says so.
A wrapper that notes each task's own status was weighed and not built: the time limit's signal would go to the wrapper.

The first fix also took a solver's own `--points`, under `run`, for the launcher's. A second model found that.

**Test.** `the_slurm_script_does_not_have_a_finished_file_of_points_answered_again`, in `crates/cli/tests/end_to_end/launchers.rs`.
