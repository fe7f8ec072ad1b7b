# `status` called a finished job interrupted

**Found by** a model that wrote none of the code, killing an agent as a job under `--machines` ended.

**How it showed.** The launch exited with 0, and `status` said that the job had stopped, "interrupted".

**Cause.** The launcher started the killed agent again, took another's verdict, and interrupted the new one, which wrote that down last. And only the leader wrote the verdict, though it may be the one that is killed.

**Fix.** Under `--machines`, each agent writes a success before it tells the launcher, and one that comes too late writes nothing. It costs one small file a machine.

**Test.** `status_says_finished_whichever_agent_is_killed_as_the_job_ends`, in `crates/cli/tests/end_to_end/seeing.rs`. It is a race, so it can pass without the fix. The finder's script failed after 7 and 58 launches, and then passed 300.
