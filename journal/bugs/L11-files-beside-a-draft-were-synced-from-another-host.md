# Files beside a draft were synced only from another host

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

`np.save` added `.npy` to each rank's draft. After a power cut, two of three files were empty, and the job ended with 0.

## The cause

Each rank synced only its draft, and one rank all the rest. On Lustre a sync flushes only its own host's pages.

## The fix

After the step, one rank of each machine lists the drafts. If they are not just those that their ranks have synced, it syncs all. A sum
of the names' hashes tells that. If the ranks name different folders, every rank does it.

## What did not work

Syncing every file from every machine was rejected: the usual file for each rank would take four million syncs at 4,096 ranks on
1,000 hosts.

## What it cost

One more barrier. With a file beside each rank's draft, each machine syncs P files.

## Tests

`each_machine_syncs_the_files_beside_its_drafts` in `crates/cli/tests/end_to_end/platform/network_disks.rs`.
