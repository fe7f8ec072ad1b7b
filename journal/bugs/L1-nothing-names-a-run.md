# Another run's folder replaced the job

## Who found it

Three models that wrote none of the code, testing disks, clients' records and an operator's tasks, each by itself.

## How it showed

A spare still had the folder of an earlier run of the same job file, or a launcher was restarted with an old `--dir`. If that run had been
launched more often, its commit won. The job deleted its own, and a grown circuit then gave the other run's value with status 0.

## The cause

Records were ordered by epoch counter, and nothing said which run a counter belonged to.

## The fix

The epoch that founds a run is its name, kept in a fourth frame of the ledger (`store/tenure.rs`). `protocol/strangers.rs` holds the folders against
each other before any promise. Two clash if their runs differ, or if the newer one's line of commits leaves out a commit that the older one knows to
have been reported. The second test finds a copy of a run that has gone on by itself, which has the same name. For its sake the line is no longer cut
when all machines meet.

A launch with a clash exits with 2, and names the folders. Each keeps what it holds, though a reordered host has renamed its own by then. A running job turns the one host away, and heeds none of its errors or counters.
Another run's folder that has no commit counts as empty.

A folder of an earlier release gets a name at its first attempt. The name binds only once a commit was made under it, since an attempt that was cut
short may be followed by one that draws another. Among nameless folders, a record is refused if half of the machines never promised its epoch.
[Other nameless leftovers](L-folders-of-earlier-releases-have-no-name.md) are found by the line.

## What it cost

A ledger frame, which earlier releases ignore. Each report carries its folder's path, and up to 32 commits of the line, where it mostly had one.

## The tests

`simulation/votes.rs`: `another_runs_folder_is_refused_and_nothing_is_changed`, `a_running_job_turns_another_runs_folder_away_and_goes_on`,
`a_copy_of_the_job_that_has_run_on_by_itself_is_refused`, `random_exchanges_of_disks_undo_no_commit`. `trusting_another_run_is_caught` switches the
check off and must lose a commit. With real processes: the first two tests of `faults/votes.rs`, and the check's trial `stranger`.

## What failed

At first a fourth frame of zeros was taken for an earlier release's ledger. A write that is torn just there leaves the same, so the folder forgot its run
and its fence, and was refused as a stranger. Three of the simulation's seeds beyond the quick ones found it. The second frame now ends with the number of
frames (`the_fullest_copy_is_read_whole_or_not_at_all_however_it_is_torn_or_spoilt`).

Giving a copy its vote in a step of its own made the agent read a ledger with a bad sector once more, and fail
(`a_ledger_that_this_launch_has_replaced_is_not_copied_again`).

A model that tested this fix found two false refusals. A stranger that had inherited folders counted as a majority, and turned the sound hosts away
(`a_stranger_that_inherits_folders_is_still_one_host`). And where neither run had a commit, the leftover's higher epoch won, and the job's own folders
passed for lost. Now the run that is under way wins, or else the one with most folders (`another_runs_folder_without_a_commit_is_as_good_as_empty`).

It also found two copies that had run on and were let in: one whose line no longer reached back to the job's commit, and one that had all the commits of
an idle job. The test of promises now covers both: it is used wherever the line is out of reach, and always for folders whose agents have kept running
(`a_copy_that_has_run_on_beyond_the_reach_of_its_line_is_refused`, `a_copy_that_has_run_on_is_turned_away_though_the_job_has_not`). So on two machines, a
snapshot that is over 32 committing attempts old is refused, and must be moved away. A new name for each copy would make a backup from before it
another run's, so copies got [branches](L-a-copy-that-ran-on-replaced-its-original.md). At first any report counted as proof, and one seed in 7,000 turned a sound folder away; now only those of the muster do.

The simulation's cases were written after the rules, not before. The old behaviour is shown by switching each rule off.
