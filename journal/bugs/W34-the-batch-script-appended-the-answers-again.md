# The batch script appended a file's answers again

**Found by** a model that wrote none of the code, on a real Slurm.

**How it showed.** After one requeue, the output had 808 replies for 800 points. Replies have no numbers, so from there on each stood beside the wrong point.

**Cause.** Each launch prints all replies, and Slurm appends. A host that stands in for the first does the same within one launch.

**Fix.** Replies gather in a file that each allocation replaces. The last allocation prints that from its last `ready` line on.

**Cost.** The job's output has the replies only at the end. Until then they are in `hashferry-JOBID.replies`.

**Test.** `the_slurm_script_prints_each_reply_once_whatever_allocations_and_hosts_have_printed_it`.
