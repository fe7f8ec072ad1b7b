# `status` hid a lost host, and a stop left an empty trace

**How it showed.** A model tried the project as a new user would. With one of three hosts away, `status` said `running` and `machines: 3`, just as after its return. And after SIGTERM the file of `--trace` had 0 bytes, without a word.

**Causes.** A status showed only whom the job waits for, and a take-over ends that wait. The ranks carry the timelines to rank 0 when they finish, and a stop kills them.

**Fixes.** At each beat the leader lists the machines that are silent, drained or left out, and the directive takes that to every host. It costs three bytes for each, and nothing while all are there.
Any agent gives the same account to a caller that proves the secret. A host that is cut off would give a wrong one, so the caller prefers one that hears a leader with a quorum.

An agent keeps its timeline when its ranks are dismissed, and at an end that is no success brings it to the host of rank 0.

| option for the trace | verdict |
| --- | --- |
| Let the ranks gather it at the stop's commit | That covers neither Ctrl-C nor a job that gives up, and ranks do not know which commit is the last. |
| A file on each host | Nothing could open them as one. |
| The agents carry it | Chosen. It lacks the up to 64 exchanges that each rank has yet to hand over. A lost host adds 1 s to the stop. |

None but the last was built.

**Tests.** `any_machine_with_the_secret_sees_which_hosts_are_away`, `every_host_hears_which_are_away_and_how` and `a_job_that_is_stopped_leaves_the_trace_of_every_machine`.
