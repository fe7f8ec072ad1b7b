# A job on a longer list survived no loss

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

A served job of two hosts was launched on five, and `status` showed full strength. When its first host was lost, the other four waited, and exited with 75. Nothing was lost.

## The cause

Added folders vote only from the next commit. That commit was owed after a join, but not after a launch on a longer list, and an idle job makes none by itself.

## The fix

It is owed whenever the record counts fewer hosts than the list. Once a resize has made a provisional cut, it is no longer urged: no such cut can pay it, and the pacer would take a later stop's cut as made already.

## What is left

A resize that builds anew has no record on the longer list until the build is known to fit. `known_issue_the_hosts_of_a_longer_list_vote_while_*` shows that.
The remedy would be a record of the old commit on the new list. It was not tried, since the rules for votes take a commit of the fence's attempt as proof that the added folders count.

## What it cost

One commit at the start of a launch on a longer list, with second copies if the disks have the room. After it, the old list is a shorter one.

## The tests

`simulation/other_lists.rs`: `the_hosts_of_a_longer_list_get_their_votes_at_once`, which also switches the rule off. On real processes, `faults/relaunches.rs` has `an_idle_job_on_a_longer_list_outlasts_its_first_host`.
