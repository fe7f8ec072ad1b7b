# A woken rank can write a solver's own file

**Ended by a new call,** [`World::write`](../a-solvers-files.md). What follows still holds for files that a solver opens itself.

**Found by** the model that wrote the take-over, as a limit, and shown by one that wrote none of the code.

**How it shows.** Rank 0 writes its step to a shared file. Its host is frozen, and the others take over and finish. The host wakes, and its rank writes an old step before its agent kills it.

**What was tried.** [A deadline that the kernel enforces](../../experiments/deadline-for-woken-ranks/README.md): each rank has a timer that sends it SIGKILL 2 s after its last renewal. A frozen rank then dies before it runs on.

| fault | without | with the deadline |
| --- | --- | --- |
| one host is frozen, and wakes after the others have finished | the file goes back to step 3 | it stays at step 11 |
| all hosts are suspended for 5 s, as by a batch system | no restart | every rank is killed, and the job restarts |

A host cannot tell the two apart, and the deadline must be shorter than the 4 s of a take-over. So a job under gang scheduling would lose its uncommitted work in each slice. The timer cannot send SIGSTOP in place of SIGKILL, since
SIGCONT discards that. It was not taken in.

**Why no fix is whole.** The write is the solver's own call, on a file that hashferry does not know. On a network disk it returns once the host's kernel has the bytes, and they reach the server when the host next does. Killing or holding the
rank does not call them back. And the clock of a paused virtual machine may stand still, so that no deadline there passes. Only the file's server or the successor can refuse such a write. The store's files are fenced by what their successor does to them,
and only the solver can do that to its own. Never taking over from a silent machine would do, but breaks the promise that a majority goes on.

**What a solver can do.** Write under a new name, `commit`, and only then rename, after removing earlier drafts. A machine that was taken over never gets past that commit.
