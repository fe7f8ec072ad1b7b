# Grown steps were lost with a pair that was gone at a launch

**Found by** a model that wrote none of the code, reading the known bugs against the promises.

**How it showed.** A job with no gradient had grown, and both copies of a rank were gone at its next launch. It exited with 1, and `--accept-loss` began anew without the steps. A running job builds again and keeps them.

**Cause.** The steps are dealt out over the ranks. The only whole copy was in the memory of a launcher that had read them.

**Fix.** Five evenly spaced ranks also keep the recap whole, as a stream of their commits. They hand each request to their agent as it is carried out, so it takes no memory, and the commit that holds a step holds its request.
A survey says whether a whole rank has that stream. If the leader has no recap from a launcher, the attempt that gives the commit up has its members read the stream of that very commit.
A folder that lacks the stream, as after an upgrade or a resize, gets it from the ranks' notes at its next served attempt.

| weighed and dropped | why |
| --- | --- |
| The launcher writes a file | It is lost with the first host, and nothing exact says that it covers the last commit |
| Every rank keeps the stream | The disk would grow with P times the steps |
| The first rank of each host keeps it | What a rank commits would depend on its place |

**Cost.** With two copies, the steps take twelve times their size on disk where they took twice, spread over ten hosts. Each served attempt begins with one more reduction. No existing stream or format has changed, and a job with one copy keeps none.

**What is left.** The steps are still lost if all ten copies are. So they are if a pair is gone before this release has made a served commit in the folder: no whole copy exists then.

**Tests.** `a_grown_job_keeps_its_steps_though_a_pair_is_gone_at_its_launch` and `so_it_does_after_a_resize`, in `crates/cli/tests/end_to_end/faults/rebuilds.rs`. In the simulation, `a_grown_job_builds_again_if_a_pair_is_gone_at_its_launch`, which was an expected failure, and a part of the random schedules.

**The advice.** A model that tested this found that a launch with `--resize`, or without `--points`, still offered only `--accept-loss`, which drops the stored steps. It now names the launch that keeps them. See `a_launch_that_cannot_build_again_names_*`.
