# The record of an input stayed with its host

**Ended:** hosts have no records of their own. Each is held against [the one list](../a-job-is-a-list.md) in the commit. What follows is how it stood before.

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

## On local disks

No other folder is in sight there, so the first case remained after a take-over or with a spare. So did the second, if the file was edited while the job ran: the other hosts then took it for an output.
A module that only one machine's rank imported had the same gap.

**Fix.** The agent adds a stream of its own to each rank's cuts, the *annex*. It holds the digests of that rank's files, of the command's files that its machine has read, and for a machine's first rank of the code.
So it is as durable as the commit, and goes wherever the rank goes. A machine takes in the annexes of ranks that are new to it once it has fetched them, and only then writes its record.

Three things decided the design:

- The annex is made as the cut arrives, after a look at the kernel's queue of reads. The guard's own look, ten times a second, would miss a read just before the last commit.
- A machine's own record is newer than the annexes that it wrote or took in, so `sources` names the ranks that it speaks for. Otherwise a change that is accepted after the last cut would be refused again.
- An old output that was only opened is not carried as an input, since the heir's copy may well differ.

Sending every host's list to all, through the leader, was weighed and dropped: with a file for each rank it grows with P on every machine.

**What failed.** A model that tested this found two take-overs that it refused. One heir had its own build of a library that only rank 0 loaded, and hosts were allowed to differ. Another had its own old copy of a rank's output, which the rank
might have read before it was watched. The first repair excused both if they were older than the launch, and started the ranks again to see whether they read the output.
Another model got wrong answers from each excuse: a module from before an accepted change passed for the heir's own build, and a stale shard was read in the first start, into a cache, and so not in the second.

A library now passes only by the rule between hosts: both may differ, and no change has replaced the heir's copy. The second start is gone, so that take-over is refused again. It stays **open**, as `known_issue_an_heirs_old_output_stops_no_take_over`. The job's own outputs of an earlier take-over can do the same, since a file that it has made is not on record as its output.

A third attempt watched the files of the working folder from before the ranks start, so that the first host could show that its rank had never opened the old output. The take-over then passed, but so did one whose rank
read the heir's other copy later: `an_heirs_own_old_copy_is_refused_though_its_rank_reads_it_only_later` failed. Until the job writes it, nothing tells an old output from an input that is yet to be read. It was undone, and
[the same gap was closed for files that are known to be unread](W-an-heir-read-its-own-copy-later.md).

**Cost.** The formats of a cut and of `sources` grow. An annex is written in a rank's first cut of an attempt, and again when the machine has learnt something. Each cut takes a lock and one read of that queue, and each attempt writes `sources`.
Four ranks of `collatz` that commit every round took 0.93 to 1.07 s of CPU, for 0.88 to 1.04 before, in three runs each on a loaded machine.
If a change was accepted and the rank moves to a host that has not read the file before the next commit, the option is needed once more. A commit of an earlier release has no annex.

**Tests.** `crates/cli/tests/end_to_end/moved_inputs.rs`, of which the first three fail without the annex, and `test_a_module_of_one_machine_is_checked_though_its_folder_is_lost`.
