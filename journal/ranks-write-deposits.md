# What commits cost one host with ample memory

## The problem

At P = 16, `ising-91m` built in 17.7 s with default commits, 13.9 with the record in a rank's own file, and 13.2 with all in memory. The kernel takes about a core-second to cache, write and free a gigabyte here.
So the 7 GB that such a build stores should cost 16 cores under half a second.

## Where the time went

A profile was split by thread and by quarter second. Shares of the whole had hidden all three causes.

| cause | seen as | change |
| --- | --- | --- |
| Deposits went through the agent | Its threads took 3.1% of all cores. That is half a core, taken from one rank at a time, and all others wait for that rank. | Ranks write them. The threads take 1.2%, mostly for cuts. |
| The record was synced as it came | The disk thread worked all through a job that ended before any cut. | It is synced only once the job has been cut. Large syncs get a thread a file. |
| The plan's commit queued behind a tidy-up | No rank ran for the last 1.7 s. | Files lose their names at once, and are closed on other threads. The plan is deposited as it is made. Under 0.1 s is left. |

That tidy-up was also copying live data. Files were merged once there were over 48, and those of deposits counted, though they are never merged. Now only the others count, and only the smallest move.

## How a rank writes

[That had been rejected](commits-share-the-shelf.md) for two reasons, and each has a short answer. A rank needs no code for a full or broken disk, since on any failure it sends the bytes to the agent as before.
And a rank that lingers after a take-over can write only to its *plot*, which no other writer is ever given.

The agent passes the open file and not its path. A rank in a container may see a private copy under that path, and its checksums would then vouch for bytes that the store never got.

My first plots were a quarter of the stream, and a volume that did not fit began the next. The holes made files 27% longer, which two tests of disk sizes caught. Plots are now a sixteenth, and are filled to the last byte.

Dropping the record's pages as they were read made the pruning wait for the disk, since a volume on the border of two stages is read twice. They are dropped when the rank frees them.

## Measured

Builds in seconds, up to the plan's commit, at P = 16 with `"errors": false` and `--dir`. They took turns on 16 cores of their own. The other 16 had a load of about 200, and used the same disk.

| | through the agent | by the ranks | no commits, all in memory |
| --- | --- | --- | --- |
| `wide-large`, seed 8123 | 4.37, 3.76, 3.74 | 3.35, 3.36, 3.31 | 3.08, 2.97, 2.95 |
| `ising-91m` | 14.7 | 13.6, and 17.6 in a run whose commits took 4 s each | 12.6 |

With the faster computing of the same day, `ising-91m` then took 13.9, 12.6 and 12.9 s, in turn with the release's 18.6, 17.5 and 14.2. With no commits and all in memory it took 14.2, 10.7 and 12.1.

Direct writes alone, before the tidy-up was mended, gained nothing that could be told from noise: 3.73, 3.97 and 3.22 against 3.67, 3.91 and 3.85.

## Left

- **Writes to the page cache can be slow.** Timers in the ranks of `wide-large` showed 0.05 to 0.10 s in writes, 0.01 in asking for plots and 0.01 in reads, of a build of 3.4 s. In one run of 8.7 s, which was long enough to be cut,
  twice as many writes took 0.8 s. On `ising-91m` the three were 0.6, 0.17 and 0.03 s of 20. So reads do not wait. My guess for the writes is fresh pages, which a virtual machine must get from its host.
  Sixteen files for each doubling in place of four, so that ranks share no file's lock, showed no gain in two runs. Direct I/O would need no fresh pages, and was not built.
- **The first evaluation** of `ising-91m` takes 0.8 to 0.95 s, and later ones 0.5. It is the same with no commits and no disk, so what is left is the first touch of its inputs' pages.
- **A plan on the disk.** At P = 4 under a cgroup, `ising-10m` takes 0.26 to 0.31 s against 0.15 to 0.22 from memory, and the lattice 0.41 to 0.66 against 0.49 to 0.60. Nothing here changed that.
  The former reads 0.4 GB, which takes this disk 0.2 s. At 200 MB/s it would take 2 s, by arithmetic.

## Faults

`ising-10m` ran on three processes at the default pace, with its plan in memory and at a budget that shelves it.

| fault | outcome |
| --- | --- |
| a rank is killed every 150 rounds; the same less often on `--shared-storage`, and in a folder in memory | the same bits |
| two bytes in each megabyte of one machine's files are overwritten | the same bits on three machines. On one, exit 1 with the file's name |
| the disk fills, or writes or reads fail | exit 75 with the file's name, and the same bits after a new launch |
| 8 bits are flipped in waiting ranks, one at a time | the same bits. With the plan in memory, 4 cost a restart |
