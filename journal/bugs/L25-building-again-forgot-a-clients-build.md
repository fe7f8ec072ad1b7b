# Building again forgot a client's build

**Found by** two models that wrote none of the code, one testing the operator's tools and one checking a record of clients' requests. A third showed the part about resizes.

**How it showed.** A client's `build` line had been answered. Two hosts with both copies of a rank then paused, and the others built again, saying that the answers stay the same. A new client got 0.1316 for a point that had given -0.0699.
Generations began at 0 again too, so an old client's mere point replaced a newer build. And a job that had grown lost the whole copies of its steps at a resize without `--points`.

**Cause.** The recap was a feature of one kind of launch: a job with no gradient that serves. Any other job built again from an empty recap, and a missing one passed for empty.

**Fix.** The notes are all that a job has answered which does not follow from its file. So the recap now mirrors the notes, in every commit of every `pauli` job, whatever the launch does. `session/recap.rs` is the one place that writes either.
Ranks that build again take the recap before their first safe point, by a message of its own. That replaces the recap's made-up request ids, and the ranks no longer take its orders from a client.

A job with a gradient that gets its notes back makes only the build that a request names, and not the job file's first.
Under `--serve`, a commit with no recap is not given up unasked. With `--accept-loss`, a job that can build again from its recap does so, where it once went back to the start without its steps.

**What failed.** Two builds' recaps have the same length, and a cut left out the edit of a stream whose length had not changed. So the second build was lost, and the first came back. The simulation has no such cuts, and the finder's script caught it.

**What is left.** A folder of an earlier release has no recap for a build until its first commit. If a pair is lost before that, `--serve` stops. `--points` builds again as it always has, since its requests name their builds, and warns that a client's build would be gone.

**Cost.** Five ranks each commit the build's point, which is 80 bytes a parameter with their second copies. A job with no notes commits five bytes more. A new served job makes one more broadcast, and a resumed job that has notes one more reduction.

**Tests.** In the simulation, `random_rebuilds_go_back_only_when_they_say_so_and_keep_the_steps` now draws jobs with a client's build, and 13 of its 600 seeds failed before. So did `a_missing_recap_is_no_empty_one` and `the_users_leave_to_go_back_costs_nothing_*`. `forgetting_a_clients_build_is_caught` plants the bug.
On real processes: `a_clients_build_and_its_generation_outlast_new_builds` and `a_resize_that_takes_no_points_keeps_whole_copies_of_the_steps`.
