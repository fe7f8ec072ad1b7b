# A sound line was refused in a take-over

**Found by** a model that wrote none of the code, testing placement.

**How it showed.** With one small host and a large one away, a `build` line that had fitted got `out_of_memory`. The next point was answered from the old build.

**Cause.** The agent called itself crowded only if it ran more than an equal share. The leader's better test, whether the hosts away would give it more, was not applied to requests. A spare that had taken a host's place always counted as crowded, so there an oversized line stopped the job.

**Fix.** The leader alone judges, and a request is refused only if no layout of all hosts would give its rank more. Otherwise the job waits.

**Cost.** A line that fits nowhere waits too while such a host is away, as it did on equal hosts.

**Tests.** `a_request_is_refused_in_a_take_over_only_if_the_lost_machine_would_not_help`, in `crates/protocol/src/simulation/heirs.rs`.
