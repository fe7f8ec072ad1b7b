# Jobs stopped though they could go on

**Found by** models that wrote none of the code, testing placement and served jobs. All of these had been listed as known bugs. The tests are in `crates/protocol/src/simulation`.

## Ranks died on the first host of `run`

They used up the restarts, since that host never stood aside, in case rank 0 read its standard input. It now does. If rank 0 then reads, its new host says so, and the ranks go back. That costs such a solver up to two attempts.

**Tests.** `a_new_job_leaves_out_the_machine_of_standard_input_if_its_ranks_keep_dying` and `that_machine_gets_rank_0_back_if_the_solver_reads_its_input`.

## Over four heirs lacked disk

One stood aside in each attempt, and four at most. Now all that have failed do so at once, and the search goes on for ten timeouts, which the job would otherwise spend waiting.

**Test.** `a_take_over_gets_past_six_heirs_without_disk`.

## An idle job gave up after faults that were days apart

Only a commit or an answer counted as progress. Now a wait for requests does too, once it has lasted a timeout. A shorter one cannot, since ranks ask for the line that crashes them. The agent tells its launcher, which counts the deaths of agents by itself.

**Test.** `faults_do_not_add_up_if_the_job_waits_for_requests_for_a_timeout_between_them`.

## A refused line counted as the job's need

Only the first attempt after the refusal was told of it. A second read back what the line had built, and called that a need, which barred drains. The leader now tells each attempt until the next commit, and its successor does too.

**Test.** `ranks_hear_of_a_refused_request_until_the_next_commit`.

## A mended disk was never tried again

Only a full disk was watched, and only on a host that neither led nor read the points, since its agent has to start afresh. Now every failed disk is. Such a host asks for a commit, and starts afresh between two attempts, which costs no restart.

**Tests.** `a_leader_or_a_reader_whose_disk_works_again_gets_its_ranks_back_with_no_restart`, and `so_it_does_if_it_leads_and_reads_the_points` in `crates/cli/tests/end_to_end/faults/placement.rs`. Both fill the disk.

That fix brought a regression. If the disk failed again as the agent started afresh, the launcher ended, and so did a job whose points it read. Looking at the lock and the ledger first only narrowed that.
Now such an agent starts without its folder, with what the last one knew of it. It stays left out, passes on the points, lends what it can read, and tries again after twice as long.

**Test.** `and_if_the_disk_fails_again_as_its_agent_starts_afresh`, in the same file.

## No test asked whether a layout existed

The random schedules launch again after any stop. `random_lasting_faults_stop_no_job_that_has_a_layout` does not. It gives 3 to 8 unequal machines up to three lasting faults or drains, and tries every group of them if the job stops.

| after | jobs that stopped though a layout existed |
| --- | --: |
| the fixes above | 8 of 1,500 |
| a crash is the solver's only once its rank has died on four machines, and not on two | 7 of 8,000 |
| the other end of a cut is tried, if the sound members lack the room for a sick one's ranks | 1 of 12,000 |

At first any two deaths of one rank moved it. The random moves then showed an older bug: a new job was refused for memory if a host stood aside. `a_new_job_is_not_refused_for_the_memory_of_a_machine_that_stands_aside` has that.

Three more seeds stopped once a drain took a round of reports longer. The sound members lacked the room for a sick one's ranks, and that one got them back, though a machine that only asked to leave had it. Such a drain is now refused.

At 40,000 seeds, six more stopped. A rank had died once on a host that then left, and its deaths on the heir no longer counted against that one, which was never left out. They now count until the crash is the solver's.
The test is `a_rank_that_has_died_once_elsewhere_does_not_shield_*`.

Two of the 40,000 still stop, each with several cuts and little memory. A search of all groups without a cut was tried, and dropped. It found the one with the room, but a member of that could not reach the host that had its ranks, so both seeds still stopped.

The property has no limits on files or disk, and at most one lost machine.

The last stop had ranks dying on two of the three machines that a cut left. The choice of the end to leave out ignored those deaths, and now prefers the end that has them. `two_deadly_machines_of_four_and_a_cut_stop_no_job` was an expected failure.

Four machines in place of two brought a regression. If a moved rank died on only one or two more and then ran, its first host sat out its ten timeouts, where `396046d6` took it back. Taking it back at once makes a job with two sick hosts give up.
So it now comes back with the next progress, which has set the count of restarts back. That happens once in the time of a probation, or two sick hosts would clear each other for ever. The cost is three more restarts if the first host is sick after all.

**Test.** `a_machine_comes_back_with_the_next_progress_if_its_rank_has_died_elsewhere_too`.

## A line that needed a drained host ended the job

A request is refused only if no machine could give it more memory. So the job waited for the drained host, and then exited with 75. It still waits, and then refuses the line and serves on. Each agent reports who was drained, so that a new leader knows it too.

**Test.** `a_request_that_needs_a_drained_machine_is_refused_if_that_stays_away`.

## A cut from a left-out reader restarted the job for ever

Counting a wait for requests as progress caused this. The host of rank 0 calls the reader for a timeout before it gives up, and its ranks wait meanwhile. So each failure was forgiven, and rank 0 never moved.

An attempt whose line from the reader breaks now counts as progress only if it has committed a new round or answered a line. That made such breaks add up in an idle job, however far apart they were.
So the wait counts after all if the reader was heard on the line a timeout after it began. How long the line has been open would not do: one that passes only small packets lasts through any restore.

**Tests.** That line and its three tests went in `1efc74eb`, and the reader is now a client. See `random_breaks_of_the_clients_links_lose_and_repeat_no_reply`, and `so_does_one_whose_way_to_that_host_drops_large_packets`
in `crates/cli/tests/end_to_end/faults/clients.rs`.

## A host without its mount brought the advice to accept a loss

Under `--shared-storage`, that host's folder is empty, and its ranks look lost. An emptied folder looks the same, and the launch changes nothing. The message now says to check the mounts first.

**Test.** `an_empty_folder_on_shared_storage_may_only_lack_its_mount`.

## A first build ran for 45 s with no save

The record shows a cut at 11 s, of 42 MB, whose second copies then crawled beside the ranks' frames on links of 8 Mbit/s. The next step outlasted the attempt, so no rank came to the safe point at which it would have waited.
That is within 9.5 s and four steps. The warning comes only when ranks are let past a safe point, so there was none. It is listed with the steps that suddenly grow long.

## Most disks are full

This is open. An epoch and each commit need a record on a majority, and a full disk cannot be trusted to sync one. A ledger that is only overwritten would need no room on ext4, but does on ZFS or Btrfs.
The job exits with 75 and names the disk, with its commit whole. No fix was tried.
