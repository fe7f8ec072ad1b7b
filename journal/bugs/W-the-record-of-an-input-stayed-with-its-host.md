# The record of an input stayed with its host

Two cases are fixed, and two are open.

**Found by** a model that wrote none of the code, testing the checks of a changed input through changes of hosts.

**How it showed.** A job resumed on an edited input, and gave a mixed result with status 0:

1. A wrapper gave each rank a file of its own. The job crashed on two machines with shared storage, and resumed on one.
2. Only rank 0 read the file that the command named. Its host came back with an empty folder.

**Cause.** Each machine's `sources` knows only how its own ranks have used a file. One that it lacks passes for the job's output, and one that its ranks never opened is left to other hosts.

**Fix.** A machine that meets a rank's file which its record lacks looks in the folders beside its own. And if a host is away or has no record, the leader refuses a changed file that the rest never opened,
unless one of them knows it for an output.

**What failed.** With the first part alone, an old output that the job wrote again after the move was refused at every launch: the old machine's record still had it as unwritten. So a record now keeps the ranks' outputs too.

**Cost.** One reading of every visible `sources` in an attempt that meets such a file. If the host that wrote an old output is lost within a second of that, resuming needs `--accept-changes`.

**Tests.** `the_files_of_a_rank_follow_it_to_another_machine` fails without either part, and `a_change_is_refused_though_the_only_host_that_read_the_file_has_lost_its_folder` covers the second case.

**Still open.** On local disks no other folder is in sight, so the first case remains after a take-over or with a spare. So does the second, if the file is edited while the job runs: the other hosts then take it for an output.
Both want the digests of what a rank has read to be stored with its cuts, which follow it anywhere. That was not built. `tests/known_bugs/operating/a_spare_takes_a_ranks_edited_input.py` shows the first.
