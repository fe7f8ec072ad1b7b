# The Slurm script requeued a hung job, and a finished one

**Fixed.**

**Found by** a model that wrote none of the code, running the script under Slurm.

**How it showed.** A solver that hung in its first step got every requeue. A file of points was answered twice if one launcher had left with 75.

**Cause.** The script took a stop on a signal for progress, since a solver with no rounds commits at round 0, and answers make no commit. But every allocation ends so. And it asked whether the points were finished only after a kill.

**Fix.** `status --json` has `saved`, which moves with each commit's safe point and each kept answer, and the script compares only that. It asks about the points at any status.

**Cost.** None.

**Test.** `the_slurm_script_takes_only_a_new_commit_or_answer_for_progress`.
