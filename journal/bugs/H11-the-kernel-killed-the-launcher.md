# The kernel killed the launcher of an accepted job

**Fixed**, but for the case at the end.

**Found by** a model that wrote none of the code, running jobs in the cgroups that `plan` accepts.

**How it showed.** The launcher was killed with no message: as an answer with many `term_values` or readouts arrived, after some hundreds of grown steps, on a file of long points, and while it read 500,000 Majorana terms.

**Cause.** The room that was set aside for it counted only slopes, cuts and the pool.

**Fix.** What is known at the start is set aside, and what is not is checked as it comes.

| what | rule |
| --- | --- |
| the answer | One function gives its size, with `term_values`, readings, and the series that the launcher keeps. |
| points | The launcher reads ahead by 16 MiB, or by 1/64 of the free memory if that is less. Four times that is set aside, or less for short points. |
| a job's strings | Each is held once, where it was held twice. After each MiB the launcher looks at the free memory, and exits with 3 unless it could still encode what it has. |
| grown steps | The same look comes before each new step, which otherwise gets `out_of_memory`. |

A fixed share for steps would be exact, but would refuse long runs on hosts whose ranks use little of their budgets.

**Cost.** A served job with long points has up to 64 MiB less for the ranks of a host. Below 1 GiB of free memory, fewer long points may share a pass.

**Tests.** The last four of `memory/machine.rs`. They need a memory cgroup.

**Still open.** Steps use memory that the ranks have not yet taken of their budgets. If the ranks then take it, the host can still run out.
