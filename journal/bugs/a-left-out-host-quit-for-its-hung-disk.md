# A left-out host quit for its hung disk

**Found by** a model that wrote none of the code, running the main job under faults.

**How it showed.** The first host's disk hung. The job left that host out, and served for 275 s. Then its launcher quit, and nobody read the points.

**Cause.** A launcher gives up a disk that has been silent for 5 minutes, so that the job does not wait for ever. It counted the silence, and not the waiting.

**Fix.** It counts only the time since an attempt last did without it. A member, and any host of a job that cannot form an attempt, quits as before.

**Numbers.** With the disk frozen by `fsfreeze`, the job was still serving after 340 s, with 858 right answers.

**An option that was not built.** A hung disk could count as a failed one. But on shared storage that ends the job for all, where one host's mount may be all that hangs.

**Test.** `a_machine_is_needed_only_while_no_attempt_does_without_it`, in the simulation. The whole case needs root and six minutes, so no test has it.
