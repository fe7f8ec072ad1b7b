# A launch that served gave up finished points

**Found by** two models that wrote none of the code, one trying suspects from the journal and one following leads.

**How it showed.** A folder with 601 finished points of `evaluate_at` was launched with `--points`, and two partners came one timeout late. All points had to be made again.
After a resize they came back with other bits, though the log said that the answers stay the same.

**Cause.** What a new build would lose was judged by this launch's options, and not by what the commit holds.

**Fix.** The stake in the ledger says whether the commit holds finished points, whether they were all made at this P from round 0, and how long the work took. Ranks that serve say so if they find none, which settles older folders.

| a job that serves, whose commit holds | while the hosts are away | once the copies are gone |
| --- | --- | --- |
| no finished points | waits as long as its build or its longest line took | builds again |
| points of this P and of today's rules | waits, and exits with 75 | builds again |
| points of another P, or of earlier rules | the same | exits with 1 |

Two waits end one timeout before the job would give up, and it then builds again. One is for a build that took longer than that, since an exit would take the driver with it. The other is that of a job with no gradient, whatever its commit holds.
Its launcher has the only whole copy of the grown steps, so an exit would risk those for points that can be made again. It says so if they may get other bits.

Putting the points into the recap was rejected. They are dealt out over the ranks because they can be large, and a launch whose pair is away has never read them.

**Cost.** A long build is awaited for up to ten timeouts in place of one.
At first, every folder of an earlier release needed `--accept-loss` if its pair was gone at its first launch, which a tester pointed out. Its ledger's line now shows whether it was ever resized, or began before runs had names.

**Tests.** `a_launch_that_serves_gives_up_finished_points_only_if_they_are_gone_and_would_get_the_same_bits` and `it_waits_as_long_as_its_build_took_but_builds_rather_than_ends` in `crates/protocol/src/simulation/rebuilds.rs`,
and `a_launch_that_serves_waits_for_the_hosts_that_hold_finished_points` in `crates/cli/tests/end_to_end/faults/rebuilds.rs`.
