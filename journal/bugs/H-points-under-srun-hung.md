# Points under `srun` stopped for good

**Found by** a model that wrote none of the code, testing under Slurm.

**How it showed.** `srun ... solve --points -` on three nodes answered about 6 MB of points, and then nothing more, with no fault and no word.

**Cause.** `srun` copies its input to every task, and stops reading once one of them is a few megabytes behind. Only machine 0 read it.

**Fix.** Under `srun`, the other hosts read their copy and throw it away, if it is a pipe. Under `mpirun` or with no starter they leave it alone, since launchers that were started by hand may share one input.

**Cost.** A thread on each of those hosts.

**Limit.** A frozen node reads nothing, so it should still hold `srun` up. That was not tried. The manual says to give `--input=0`, with which the others get no copy.

**Tests.** `under_srun_the_hosts_that_need_no_points_hold_none_up`, in `crates/cli/tests/end_to_end/cluster.rs`, has `tee` in place of `srun`.
