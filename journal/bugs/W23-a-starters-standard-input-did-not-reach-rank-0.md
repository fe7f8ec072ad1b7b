# A starter's standard input did not reach rank 0

**Fixed.**

**Found by** a model that wrote none of the code, running the manual's lines under Open MPI and Slurm.

**How it showed.** With `mpirun` typed on a host that was not the first of the list, the job answered for an empty deck. Under `srun`, a deck of 20 MB hung the job.

**Cause.** `mpirun` gives its input to its own host, and `srun` stops copying once one task does not read. Only `--points -` knew either.

**Fix.** `Cluster` decides for both commands. The other hosts discard their copies. If the first gets none, a rank 0 that reads is refused before anything is committed, and one that does not read runs as before.
Passing the deck on from the host that has it would spare the refusal, but takes a new stream between hosts.

**Cost.** None.

**Tests.** The last two of `standard_input.rs`.
