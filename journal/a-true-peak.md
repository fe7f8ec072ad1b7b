# A peak that does not depend on the cores

## The problem

`ising-91m` had a worst rank of 4.9 and 4.0 MiB at P = 2,048 and 4,096 on one host of 32 cores, and of 4.59 and 3.41 on
separate machines of one core. What a rank charges depends only on the job and P, so something outside the account differed.

The first guesses were the rings, since a host with thousands of ranks lays them out otherwise, and the pages that a commit
touches. Both were wrong. Every rank's `/proc/PID/status` was read every two seconds at P = 2,048:

| | KiB |
| --- | --: |
| largest `RssShmem` | 48 |
| largest `RssFile` | 1,352 |
| largest `VmRSS` that was seen | 4,516 |
| largest `VmHWM`, which was the figure reported | 5,120 |

That `VmHWM` was set before any commit, and rose to it in steps of exactly 256 KiB. Other ranks had a `VmHWM` of 2,928 just
after a `VmRSS` of about 4,200.

## The cause

The kernel takes `VmHWM` from a counter to which each core reports in batches, of 64 pages on this host. It was known that
this can be too low. It can also be too high: pages that a rank frees on one core, just before it moves to another, stay in
the counter. A program of twenty lines showed 5,644 KiB after a true peak of 5,548. The error is a sum over all cores that
the rank has run on, and the worst of thousands of ranks is the one with the worst luck. On one core the counter never
passes the true peak.

The same binary and job, with each rank held on one core from outside, gave 4.60 MiB. So the memory was the same all along.

## Options

| option | verdict |
| --- | --- |
| Hold each crowded rank on one core. | It also mends the figure that outside tools read. But a rank cannot leave a core that another program wants. With other work on the host, at a higher priority, the build took 129 s for 133 in one pair of runs, and 572 s for 108 in another. Kept in `experiments/pinned-ranks`. |
| Believe `VmHWM` only beyond its largest possible error. | That is 8 MiB on 32 cores. Memory that a solver never reserved would be invisible up to there, and the tests rely on seeing it. |
| Reset `VmHWM` after each exact reading. | It would hide true peaks from outside tools. |
| Look at the counter itself before unmapping, and read the exact size if it is at a new high. | Chosen. `/proc/self/stat` shows that very counter, so the overstatement is seen and not guessed. What `VmHWM` has beyond it is another's memory, and still counts. |

A look takes 5 µs. At every unmapping, that was 5% of a deep circuit's CPU time at P = 16 on four cores. Arrays are freed
in bursts, so now only the first after some growth has one.

The corrected figure first replaced `peak_rss_bytes`. But that field is promised to be `VmHWM`, and a number that falls because its
definition has changed is no gain. So it keeps its meaning, and the figures below are those of a new field, `exact_peak_rss_bytes`.

`VmHWM` is as rough as before. A peak that `malloc` alone unmaps can still carry the error.

## Code that had built up

With the error gone, the worst rank at P = 4,096 was 3.71 MiB, not 3.41. The build now commits, and has more features: its
resident code had grown from 985 to 1,130 KiB, and an evaluation's from 1,335 to 1,450. Most of an evaluation's code was the
build's and the pruning's, so a rank now unmaps its code at each change of phase. It then holds 760 KiB in every phase. These
pages are shared, so the machine's total gains nothing.

| P | the release, on one host | the release, on separate machines | now, on one host |
| --: | --: | --: | --: |
| 16 | 325.9 | | 326.7 |
| 512 | | 13.2 | 13.05 |
| 2,048 | 5.00 | 4.59 | 4.48 |
| 4,096 | 4.0 | 3.41 | 3.38 |

With each rank held on one core, P = 2,048 gives 4.48 too. At 4,096 the median is 2.83. The worst rank seems to be one that prunes a class of nearly the largest size.

The rise at P = 16 looks like chance, since classes are now dealt out otherwise. What `ising-10m` charges moved by +1.1%,
-1.1%, -0.3%, +0.3%, +0.1% and -0.3% at P = 2, 3, 4, 6, 8 and 16.
