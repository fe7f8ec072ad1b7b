# A job on a shorter list turned joiners away

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

Under `--shared-storage`, a job of four hosts was launched on three. A host that gave `--join` exited with 2: `machine-3 is in use by another launch`.

## The cause

A leftover folder's heir holds it until the next commit, and the joiner got that folder's number. The heir also left its claim there after the commit. On a local disk that claim counts for nothing once the file `lock` is gone, but on a network disk it would have kept the joiner out for the whole launch.

## The fix

A host whose place has a leftover folder waits, and is told why. The job then owes a commit, after which the heir takes its claim out.
To owe it after any shorter list was simpler. But an emptied folder stays, so every later launch would have begun with a full commit.

## What it cost

One commit before such a join. In the finder's script, the join took 1.7 s, against 1.3 s after a commit.

## The tests

`simulation/other_lists.rs`: `a_joiner_gets_a_leftover_folder_once_a_commit_has_freed_it`, which also switches the rule off. `lock/lease.rs` has the network disk's case, and `faults/relaunches.rs` has `an_idle_job_on_a_shorter_list_takes_in_a_host`.
