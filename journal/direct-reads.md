# A shelved plan is read past the page cache

## The problem

An evaluation whose plan is on a local disk should take 1.3 times as long as one from memory. It took 1.5 to 2.5 times, and we had blamed the disk. But `ising-91m` then spent 2.7 to 4.7 core-seconds in the kernel, beside 7 of computing.
Each page that it read was allocated, charged to the cgroup, copied and freed. The copy alone was 5% of the profile, and checksums were 1%.

Times are from a virtual machine under a load of 100 to 250, whose disk gave 1.7 GB/s at best and had other users. So processor seconds say more than the clock does.

## Options

| option | verdict |
| --- | --- |
| Use resident volumes in place, where they are now copied | All copies in memory were 4% of the profile. Not built. |
| Keep the volumes that were read last, in place of a fixed set | A pass that goes there and back reads as much either way. |
| Lend the plan the quarter of spare room that it now leaves | On paper a quarter fewer reads at ten billion terms. But those machines already held 2.28 of their 2.5 GiB. Not built. |
| A thread that reads with `O_DIRECT` | It would wait for a core behind the ranks. Not built. |
| `io_uring` | Containers often forbid it. |
| **`O_DIRECT` with Linux's older asynchronous calls, into borrowed buffers** | Chosen. |

The buffers take their room from resident volumes, so no job needs more memory. The page cache still serves a rank with under 32 MiB or no room to spare, a network disk, and any read that has failed.

## Measured

All ran under a cgroup's limit, old and new in turn, and gave the same bits. Seconds are each run's median of three or five evaluations, or a single one at P = 18.

| job, bytes a term | ranks, cores | from memory, s | through the cache, s | direct, s | in the kernel, before and after | GB read, before and after |
| --- | --- | --- | --- | --- | --- | --- |
| `ising-91m`, 26 | 6, 6 | 1.98, 2.09, 2.42 | 2.84, 3.02, 3.49 | 3.27, 2.70, 2.78 | 2.7 to 3.3; 0.65 to 0.79 | 2.7 to 3.0; 3.0 to 3.2 |
| the same | 6, 2 | 4.70 | 12.5 | 6.52 | 4.7; 1.2 | 2.6; 3.2 |
| the same, 27 | 18, 6 | | 3.13 | 2.67 | 4.0; 1.5 | 2.9; 3.0 |
| `ising-10m`, 34 | 4, 1 | 0.67 | 1.61, 1.26, 1.14 | 1.23, 1.04, 1.02 | 0.30 to 0.35; 0.09 to 0.12 | 0.33; 0.35 |

So an evaluation takes 1.3 to 1.6 times as long as from memory, and the aim is met at best. In the first row its processor time is 1.1 times that from memory, and was 1.45. What is left is the disk, which needs at least 1.8 s for 3 GB.

It reads 2 to 20% more, since the buffers displace volumes, and probably since the cache had kept some pages by accident. **Where the disk is the limit, that is a loss.** Throttled to 200 MB/s, `ising-10m` took 1.8 s.
One evaluation of a resumed `ising-91m` took 20 s there. It read 3.5 GB and spent 7 s in the kernel, and why both were so high was not found.

## Two faults found on the way

- A sealed string waits in memory until its volume is full. A bit that flipped meanwhile got a fresh checksum from the store, and would have ended every later attempt. Strings are now checked once more before they leave.
- A read that gave damaged bytes only once was reported as damage in memory.
