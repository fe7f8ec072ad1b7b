# A host without its mount took the only copy

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

Under `--shared-storage`, a host rebooted, and its launcher started before the storage was mounted. It got ranks, and committed them to the bare mount point on its own disk.
Steps were confirmed, and `status` showed full strength. When the mount came, or that host was lost, every launch exited with 1: `the last commit cannot be recovered`.

## The cause

The option was taken on trust. An agent that saw no other machine's folder only wrote a warning to its own log, since a network disk may be slow to show one.

## The fix

A host is a member of no attempt until it has found the lock's claim of a living agent of the job. The job names it, does without it if it can, and otherwise waits.
The rule is the same for a first launch, a relaunch, a return, a spare and a joiner, and for a leader that itself lacks the mount. [The design](../showing-the-shared-storage.md) has the options.

## What it cost

Each agent lists one other folder when it starts, and again each beat until it has found the claim. That adds one round trip to a launch, and nothing to a restart.
A job that gave `--shared-storage` for disks that are not shared used to run with one copy, and now waits and exits with 75.

## The tests

`simulation/mounts.rs`: `no_host_is_a_member_without_its_mount` takes mounts away and gives them back in 120 schedules, and `trusting_any_storage_is_caught` switches the rule off.
On real processes, `faults/relaunches.rs` has `a_host_that_starts_before_its_mount_gets_no_ranks_until_that_comes`, and `cluster.rs` has `shared_storage_that_is_not_shared_gets_no_commit`.
