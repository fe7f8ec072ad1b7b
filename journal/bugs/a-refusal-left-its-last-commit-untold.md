# A refusal left its last commit untold

**Found** by CI, in `a_job_that_grows_suddenly_is_refused_before_any_committed_round`: the log's last saved count was of round 38, and the job resumed from 43.
The test had failed once before, on an overloaded machine, and I had put that down to the load. Six loops of its commands at once showed it in 4 of 36 runs with `--commit-every 1`.

**Cause.** When a rank runs out of memory, the leader waits for the last cut to commit, if all ranks have made it. But a rank can fail after it has sent its part of a stage, and the others then make one more cut.
The leader saw a last cut that could never commit, and ended the job at once. That dropped all earlier cuts that were on their way, up to 40 rounds here, and left untold the one whose record was being synced. Nothing that had been reported was lost.

**Fix.** An agent reports the last cut of its failed rank, in place of that rank's last safe point, and the leader waits for the earliest such cut.

**Tests.** That test is unchanged. `the_last_cut_of_a_rank_that_runs_out_is_committed_though_others_have_cut_again` has the schedule in the simulation.
