# Where a build's time goes

## The problem

With default commits, [builds on an idle host](saves-and-sick-hosts-on-separate-machines.md) were up to a quarter slower than the release's. The guess was system time: shelves and commits written to the
page cache, and faults on memory that is freed and taken again. This page tests that guess on another host, a long-used virtual machine with Zen 5 cores. **The loss did not come back there.** [The last section](#on-a-fresh-machine-2c2884f0-against-30f970d) has its cause.

All runs compare `30f970d` with `a130c89`, with default commits and `"errors": false`. The shapes have seed 5531. Jobs had cores of their own, and the load on the other sixteen was 20 to 450.

## Sixteen ranks on sixteen cores

Builds in seconds, made in turn. The last two columns are of a program built without link-time optimization, as is the one that was profiled.

| | release | now | now, no LTO | the same with `--no-commit` |
| --- | --- | --- | --- | --- |
| `lattice-large` | 1.59, 1.69 | 1.46, 1.50 | 1.44, 1.49 | 1.39, 1.51 |
| `wide-large` | 2.88, 2.92 | 2.93, 3.12 | 2.84, 3.26 | 2.90, 3.17 |
| `ising-91m` | 19.3, and 13.7 under the profiler | | 13.4 | |

Later, at a load of 40 to 90, `ising-91m` took 16.8, 16.1 and 17.1 s with the release, and now 13.9, 14.0, 15.6. The lattice took 2.20, 2.00 and 2.16 against 2.00, 1.77 and 1.80, and the wide chain
3.49, 3.33 and 3.36 against 3.48, 3.44 and 3.44, both without LTO.

`perf record -g -C` sampled the cores through whole jobs, evaluations included. Figures are core-seconds.

| | lattice: release | now | wide: release | now | `ising-91m`: release | now |
| --- | --: | --: | --: | --: | --: | --: |
| ranks' computing, but for the next row | 27.2 | 22.0 | 41.8 | 39.1 | 124.8 | 125.9 |
| pruning | 3.0 | 4.3 | 4.8 | 6.3 | 23.7 | 28.1 |
| polling | 11.1 | 9.9 | 14.9 | 13.6 | 43.5 | 47.4 |
| idle | 3.8 | 2.9 | 6.0 | 6.5 | 94.2 | 51.3 |
| page faults | 1.4 | 1.0 | 1.9 | 1.0 | 13.3 | 8.7 |
| mapping and freeing | 1.3 | 1.0 | 1.7 | 1.4 | 3.0 | 5.4 |
| ranks' reads and writes of files | 0 | 0.4 | 0.1 | 0.7 | 0.1 | 3.6 |
| ranks' other system calls | 0.2 | 0.4 | 0.4 | 0.6 | 3.2 | 3.9 |
| the agent's threads for commits | 0 | 0.2 | 0 | 0.4 | 24.7 | |

Other programs took some 50 core-seconds during the last column's run. That swelled its waits, and hid the agent's share.

- **The kernel takes under a tenth of the cores, about as in the release.** Writes to the page cache take 0.6 to 0.7%. So direct I/O could gain nothing here, and was not built.
- **Waiting takes 30%.** `--trace` shows that an exchange ends, in the mean, within about 40 µs of its last rank's coming, so the transport is not the cause.
- **Pruning has grown by 19 to 43%.** It now packs, sends and unpacks each group. That is the price of [the faster evaluations](placing-groups.md).
- The computing is flat. The largest functions are the lookup of zeros on `ising-91m`, with 13% of it, and a block's gates on the wide chain, with 12%. The lookup's samples lie on its prefetches and first loads.

## Why ranks wait

Each rank logged when it entered and left each exchange, in three runs. For each round I took the mean of the ranks' computing and the slowest rank's, and added those up. The table has the ratios.

| slowest over mean | lattice | wide | `ising-10m` |
| --- | --- | --- | --- |
| before a reduction, which is mostly blocks | 1.19 to 1.26 | 1.14 to 1.19 | 1.18 to 1.26 |
| before a post, which is mostly sweeps and lookups | 1.28 to 1.34 | 1.22 to 1.25 | 1.42 to 1.50 |

The slowest rank of a whole job changed from run to run, so the virtual cores differ in speed. But with each rank's best of the three runs for each round, the ratios did not fall.
That points to uneven work within rounds too. Three runs on such cores cannot say how much.

## Sixteen ranks on each core

`ising-10m` ran at P = 64 with `--machines 4` on four cores. It built in 5.33 and 5.56 s with the release, 5.60 and 6.05 now, and 5.62 with `--no-commit`. So a loss like that on 32 machines does come back.

| core-seconds | computing | pruning | routers | agent's threads | ranks' files | faults and freeing | idle |
| --- | --: | --: | --: | --: | --: | --: | --: |
| release | 14.1 | 2.8 | 3.3 | 0 | 0.2 | 2.7 | 4.1 |
| now | 12.7 | 3.4 | 2.2 | 0.5 | 0.4 | 1.7 | 4.2 |

These include two evaluations, which took 6.7 core-seconds with the release and 3.6 now. That is about all that computing, routers and faults have saved. Placing the groups adds 3% to the build, and shelving 3%.

## What was tried

Every run kept the bits and counts.

| change | result | kept |
| --- | --- | --- |
| huge pages for every buffer over 1 MiB | 17% fewer faults and about a tenth less system time. Builds took 1.70 to 1.86 s for 1.73 to 1.91 on the lattice, and 3.27 to 3.73 for 3.28 to 3.38 on the wide chain. The worst rank grew by 0.9 to 1.5 MiB | no |
| a merging `vpcompressd` in the scan for askers, since the zeroing one had a tenth of the gates' samples | 6,175 samples for 6,127 on the wide chain, and 1,421 for 1,471 on `ising-10m` | no |
| keys of 9 to 16 words get all of their masks from one instruction, in a loop apart from that for their bytes | 2,281 samples for 3,553 in that function, and 2,163 for 3,388 against a program with LTO. That is 2% of the wide chain's CPU, and too little to see in its builds: 3.41, 3.61 and 3.56 s for 3.48, 3.44 and 3.44, with the row above | yes |

## What remains

With no time in the kernel and no waiting at all, these jobs would be about 1.6 times as fast. So 1.5 times the release needs less computing or more even rounds, and no change to I/O can give it.
Dealing classes out by their pairs, or fewer and larger passes, would even the rounds. Both move the last bits, and larger passes cost memory.

On the idle host, the wide chain lost 0.86 s and the lattice 0.33, for records of about 0.64 and 0.28 GB. That proportion still suggests slow writes. Deposits may take half a second and a twentieth of the run,
which is a fifth of so short a build. The same profile, taken on a fresh machine, would settle it.

## On a fresh machine: `2c2884f0` against `30f970d`

They ran in turn, three times each, on 16 cores of an idle host, with default commits and errors off. The shapes have the unused seed 60917. Each cell has the release's median first, in seconds, and then the range of the three pairs' speed-ups.
Counts were equal, and the last value and its first slope agreed to 13 digits.

| job | build | evaluation | the value alone | worst rank, MiB |
| --- | --- | --- | --- | --- |
| `ising-91m` | 17.27 to 18.07 (0.84–1.02) | 1.035 to 0.708 (1.30–1.46) | 5.29 to 5.51 (0.78–0.97) | 310 to 218 |
| `hubbard-10m` | 3.56 to 3.66 (0.94–0.97) | 0.146 to 0.122 (1.07–1.36) | 2.76 to 2.48 (1.10–1.16) | 50 to 43 |
| `lattice-large` | 2.19 to 2.37 (0.90–0.95) | 0.477 to 0.406 (1.15–1.21) | 1.77 to 1.74 (1.01–1.06) | 48 to 41 |
| `hub-large` | 1.17 to 1.15 (1.02–1.10) | 0.172 to 0.153 (0.97–1.45) | 1.01 to 0.77 (1.27–1.42) | 37 to 21 |
| `scrambling-large` | 1.52 to 1.34 (1.01–1.26) | 0.101 to 0.089 (1.02–1.29) | 1.45 to 1.12 (1.23–1.39) | 48 to 22 |
| `wide-large` | 3.50 to 4.40 (0.80–0.84) | 0.591 to 0.464 (1.16–1.28) | 2.83 to 3.08 (0.91–0.92) | 93 to 53 |
| `deep-large` | 1.74 to 1.69 (0.97–1.06) | 0.289 to 0.311 (0.86–0.95) | 1.11 to 0.60 (1.76–1.87) | 49 to 41 |

The wide chain was then profiled on another fresh machine, which had no AVX-512 and was noisier. **It is not the writes.** Each cell has the range of three or six runs, in seconds.

| `wide-large` | build | the kernel's CPU | rounds |
| --- | --- | --- | --: |
| release | 3.6 to 4.7 | 3.6 to 5.0 | 756 |
| now | 4.6 to 5.8 | 4.2 to 5.7 | 1,003 |
| now, with `--no-commit` | 4.5 to 5.6 | 3.6 to 4.4 | 1,003 |
| now, with the folder in memory | 4.5 to 4.9 | 5.1 to 6.1 | 1,003 |

The kernel gained under 1 core-second, and the ranks' own code about 14. No one function has them. Packing and unpacking groups takes 3.3, the gates of a block 2 more than they did, and waiting in a third more rounds 3 to 9 more.
The rest is spread over the handling of rows. So the slower build is the price of placing groups and of 43% less memory, and the guess about fresh pages was wrong.
