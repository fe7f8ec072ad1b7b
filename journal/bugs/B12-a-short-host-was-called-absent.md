# A host that was short of memory was called absent

**Found by** the model that wrote the admission of jobs, as a limit, and shown by one that wrote none of the code.

**How it showed.** One host of three had too little memory, and exited with 3. The others called it absent, waited 330 s, and exited with 75, which invites a rerun.

**Cause.** A host judges the job before it starts its agent, so it never spoke to the others.

**Fix.** It calls its neighbours, and tells the first that answers. That one's reports carry the refusal until it hears from the host again. If the launch cannot begin without the hosts that have refused,
the leader ends it after one timeout, with their reason. Otherwise it goes on as before, and gives the reason if it must wait. A launch that has committed still ends with 75.

**Weighed and dropped.** Joining as an agent that fails at once would have taken less code. But a short spare would then end a running job, and so would a host that the others can do without.

**What failed.** At first the launch ended at once, and a refusal with other settings counted as a mismatch. A model that tested it ran `solve ... || solve ...` on each host, with a smaller job first. A late host's first command then ended the others' second.

**Cost.** A refusal on a cluster takes up to 2 s longer, since all hosts may refuse, and then none answers. A host that starts later than that after the short one still finds it absent.

**Tests.** `every_host_hears_that_the_job_does_not_fit_on_one` and the one after it, in `crates/cli/tests/end_to_end/cluster.rs`, and `crates/agent/src/simulation/refusals.rs`.
