# One host's failed mount ended the job

## Who found it

A model that wrote none of the code, testing the recipes for Slurm.

## How it showed

Four hosts served a job under `--shared-storage`. The mount of one failed, while the storage and the others were sound. All four exited with 75, though killing that host would have been survived.

## The cause

`Node::lose_disk` took any host's error for the storage's own.

## The fix

The host is left out like any other with a failed disk, and the others read its folder. Only a full disk still ends the job at once, since it is as full for all.
If the storage fails for most hosts, the rest are no majority, and the job ends with the disk's error.

## What it cost

When the storage itself fails, the job may begin an attempt without the first host that has noticed, before it ends.

## The tests

`simulation/mounts.rs`: `a_host_whose_mount_fails_is_left_out`. In `simulation/sickness.rs`, the case on shared storage asserted the stop for one host's error. It now has the storage fail for all five.
