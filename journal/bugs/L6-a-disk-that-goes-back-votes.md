# A disk that had gone back undid a reported commit

## Who found it

The manual admitted it for snapshots. Models that wrote none of the code showed it, and showed the same after `rsync -rc` and with a backup of release 0.1.0.

## How it showed

Two of three hosts committed. One of them went back to a snapshot, and was launched with the third. They resumed from before an answered step, without a word.

## The cause

File times were the only guard. After a snapshot every byte and time is what it would be had the absent host simply died, so no rule can tell the two apart.

## The fix

The vote now survives one folder that has gone back, as the store survives one lost disk. A bare majority goes on only if each of its agents has adopted a
record since it started. Otherwise the job needs half of the machines, rounded up, and one more (`Census::is_quorum`), so that two of them took part in
any reported commit. The wait names the folders and the ways on: the absent host, an empty spare, or `--take-over`.

## What it cost

At a launch, or once a launcher has been restarted, an odd number of machines needs one more than before: all of 3, 4 of 5, 5 of 7. An even number loses
nothing, and nor does a job whose launchers keep running. After a power cut that destroys one of three hosts, someone must list a spare or give the option.

## What is left

After `chmod`, or a power cut under `lazytime`, sound folders pass for copies only where files have neither a time of birth nor a handle. `--take-over` lets them vote.
The first reports of both launch two hosts of three, which now wait with or without the trigger. Four of five go on after either.

Two folders that go back without a trace can still undo a commit, and no fix is possible. Let three of five hosts commit, and two of them go back. The four that are launched then hold, byte for byte and time for time,
what they would had the fifth died before that commit, and there the job must go on. The same holds for one that goes back while another is lost. Waiting for every host at each launch would only move the limit, to all holders
going back, and would stop a large job for any one host. `two_folders_that_go_back_unseen_hold_a_legal_history` compares the bytes.

A running job turns away a host that knows of the undone commit, with its folder whole. A launch that includes it exits with 2 until a folder is moved away. That is a cost: `94b79f1` went on with a notice, and overwrote that folder.

## Why these are limits, and no bugs

A rule sees only the folders that are present. In each case below they are, byte for byte, those of a history in which the job has promised to go on. So a rule that stops the one stops the other.

| what happened | the legal history with the same folders | what is lost |
| --- | --- | --- |
| Two folders go back to snapshots, and every other that knows better is away. | Those that are away died before the commit. | the commits since the snapshots |
| A bare majority commits. One of its folders goes back, and the rest of it is lost or away. With two hosts, that is one snapshot and one lost disk. | The lost disks were lost before the commit. | the same |
| A clone of a snapshot runs on by itself, and one of its folders joins the job, which has made no commit since. | The clone was the job, and the job's other folders went back to snapshots or were away. | no commit: the clone's line has all of the job's. The job gains the clone's steps |
| Most hosts are given such a clone's folders, after it has made commits in over 32 attempts. | Those hosts were the job, and the others were away for all that time. | the job's commits since the snapshot |

The first and the last have two disks at a snapshot. The second has only one, so the contract must name it too: a disk that goes back unseen *while another is lost*.

I looked for exact rules that would end a row:

| rule | why not |
| --- | --- |
| A named folder too gives way only to a proven descendant. | It ends the last row. But a host that has missed 33 attempts would be refused, where it is promised to catch up. |
| Keep the whole line, with no bound. | It ends the last row at no such price. But the line would grow with each launch, and need a file and a query of its own, for a case that already has two snapshots. |
| Write the host's name, or the disk's id, into the ledger, and let a change begin a branch. | A clone of a machine or a volume has both. Shared folders rightly change hosts. It would be a guess. |

## The tests

`simulation/votes.rs`: `a_bare_majority_that_is_launched_waits_for_one_more` (3, 5 and 7 machines),
`a_launch_takes_over_with_one_more_than_a_bare_majority_or_a_spare_or_the_flag`, `random_exchanges_of_disks_undo_no_commit`. `trusting_a_bare_majority_is_caught`
switches the rule off and must lose a commit. With real processes: `faults/votes.rs`, and the check's trial `bare_majority`.
Tests that set up their case by launching two of three hosts now give `--take-over` there.
