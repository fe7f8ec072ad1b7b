# A rank that died as it joined was called stalled

**Found** by the independent check, in two trials of the first run of seed 64631. The message was "is stalled: /proc/PID/exe could not be checked for changes". The job restarted, and its answers were right.

**Cause.** When a rank says that it is ready, the agent looks at its program through `/proc`. If the rank had just been killed, the link was gone, and that passed for a file system that had failed.

**Fix.** If that check fails and the rank has no program any more, the agent treats it as a rank that has hung up.

**Evidence.** I killed the last of six ranks within 15 ms of its start, 500 times. Before the fix, 29 were named wrongly, and after it none. No test in the tree aims at that instant. The check's kills reach it by chance.
