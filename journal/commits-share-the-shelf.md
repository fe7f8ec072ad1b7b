# Commits that share the shelf's bytes

## The problem

The record and the plan are written once, and lie on shelves. With a file of the rank's own (`2ef44af2`), a cut reads that file back and writes the same bytes to the agent's store. A restore copies them the other way.
The disk holds them twice, and all of their second copies travel while a commit waits.

## Options

| option | verdict |
| --- | --- |
| The rank's own file | It stays for `--no-commit` and `plan`, which have no store. |
| One stream in the store for each string | My first design. Strings leave in volumes of 32 to 512 KiB, so a full machine would have tens of thousands of streams. Not built. |
| Ranks write the store's files themselves | It saves two copies in memory. But every rank would need the code for checksums, full disks and stalls, and a rank that was taken over could still write to a shared folder. Not built. |
| One stream for each shelf, to which the rank *deposits* between cuts | Chosen. |

A deposit is an edit made ahead of its cut. The store keeps its blocks aside, and the next cut that names the stream is rewritten as if it had brought them. So the index has no new kind of entry, recovery knows nothing
of deposits, and old folders are read as before. A journal's cut names no shelf, so its image keeps the bytes that the rank has freed since.

A shelf is freed from its end. Each doubling of its length therefore has files of its own, which are deleted whole and never compacted.

## Measured

The Ising circuit with 54.6 million terms, on 8 processes with ample memory and `"errors": false`. The four took turns on 8 cores of their own, while the host's other cores had a load of 200 to 500 and shared its disk.

| shelf | build, s | written to the store, GB |
| --- | --- | --- |
| own file | 13.1, 12.5, 12.8 | 2.8 to 3.0, and the record once more to its own file |
| store | 12.9, 12.1, 12.8 | 3.5 to 5.0 |
| store, with deposits always dropped from the page cache | 13.0, 12.8, 12.8 | 3.5 to 3.9 |
| own file, `--no-commit` | 11.0, 11.2, 11.4 | |

So on one host with a fast disk the store gains nothing that can be told from noise. The pace spends what cheaper cuts save on more cuts: two of the three runs saved the build three times, against twice.

`ising-10m` on 4 processes is too short to be cut with ample memory. Its build took 4.3 to 4.7 s with the store, and 4.1 to 4.6 with its own file under `--no-commit`. At the least budget it took 5.1 to 5.8 s and was
saved 7 to 9 times, where the own file took 4.9 to 7.6 s and was saved 2 or 3 times. That own file was built from an engine that was a few commits older.

What the store gains is elsewhere: one copy on the disk, a restore that leaves the record unread, and [second copies that travel ahead](saving-full-machines.md).

## What went wrong

- **A slow disk must be able to say no.** Always shelving the record would make a build wait for its disk though it has the memory. Deposits that memory does not force now stop at a twentieth of the run. The agent times its own writes for
  that. A rank's own clock would also count the time in which other ranks had its core.
- **A stream has no gaps.** When the allowance came back, the next deposit brought all the volumes that had been held back, and the ranks waited 11 s. They now catch up one at a time.
- **Dropping pages always** gained nothing with ample memory, and makes a restart read the plan from the disk. They are dropped only when the rank has no room for its shelves.
- **Reading through the agent's socket** made an evaluation of a shelved plan take 0.95 to 1.0 s, where the own file took 0.65 and memory 0.42. Ranks now read the store's files themselves.
- **A flipped bit could have become permanent.** A volume that is damaged in memory and then deposited would fail in every later attempt. Each volume that waits in memory has a checksum, which is verified first.
