# A rank took the error of a write that a file server had refused

## Who found it

A model that wrote none of the code, testing storage.

## How it showed

On sshfs over a disk that was full for a moment, 3 of 6 jobs reported commits and exited with 0. The next launch said that the last
commit could not be recovered.

## The cause

A network disk lets `write` return early, and gives a later refusal once, to whoever next writes, closes or syncs the file. Ranks wrote
their plots and read their shortcuts in the agent's files, and dropped those errors. The agent's sync then succeeded.

By reading, any process that the agent started did the same, since `exec` closes its copies of the agent's descriptors.

## The fix

Ranks get plots and shortcuts only on a file system that is known to be local. A new process closes the store's remote files itself,
before its `exec`, and an error there fails the agent's next sync. A sync waits for processes that are being started.

A failed sync also keeps the kind of a full disk now, so such a host is swept and tried again.

## What did not work

The first fix overlooked the agent's own threads, and its script failed once more under load. One thread's write took the error of an
earlier write, and the disk's thread then synced that file with success. Now a remote file keeps its first error, and a sync waits for
the writes under way and fails with it.

Syncing in the ranks was rejected, as a second protocol for durability. So was a description of its own for each rank: FUSE keeps the
error with the file.

## What it cost

On a network disk, shelves go through the agent, which copies each byte three times. With a local disk made to pass for one,
`ising-10m` at P = 8 took 4.16 to 4.43 s in six runs, against 3.97 to 4.46 s. That machine had cores to spare, and room for the plan.

## Tests

`no_rank_has_a_file_of_the_store_open` in `crates/cli/tests/end_to_end/platform/network_disks.rs`, and `an_error_that_a_new_process_has_taken_fails_the_next_sync`
in `crates/store/src/remote.rs`.
