# The agent is the largest process

This bug is open.

**Found by** a model that wrote none of the code, testing budgets.

**How it showed.** On `ising-91m` with 16 ranks a machine, the agent was the largest process at every P, and rose from 15.9 to 16.4 MiB between 128 and 256 machines.

**Causes.** Routers hold a pass of each of their ranks up to three times: sent, relayed and received. And the leader holds something for every machine.

**What was tried.**

| change | job | the largest agent, in MiB |
| --- | --- | --- |
| one heap for all threads, not kept | 21 million terms on 5 machines | 49.5 for 59.7, beside ranks of 10.5, in one run each |
| only each agent's newest report waits for the leader's step, kept | `ising-200k` on 256 machines | 13.8 and 14.0, for 14.1 and 14.4 |

The growth at restarts is [fixed](H11-each-restart-added-to-the-agent.md).

**What is left to try.** A pool would not shrink the parcels themselves. Routers could carry a pass in several parts.

**Tests.** `agent_outweighs_sixteen_ranks.py` and `the_leader_grows_with_the_machines.py`, in `tests/known_bugs/memory`, are expected failures.

**The same kind elsewhere.** Early frames wait at a late rank's router, with no charge: up to each sender's credit, which is 64 MiB in all up to P = 1,024, and 64 KiB for each rank beyond.
`known_issue_the_frames_for_a_late_rank_fit_its_agents_allowance` shows that. No fix was tried.
