# Keeping freed pages

## The problem

On over 64 ranks, each step of a stage frees its scratch for the next, which saves an eighth of a rank's peak. A build of `ising-91m` then had 14.5 million page faults at P = 512, and 41 million at 4,096.
On a virtual machine a fault costs about 8 µs with the freeing of its page, and more in the shared file where frames lie. The kernel's work for ranks was half as much as their own code.

A log of one rank showed why most of that bought nothing. The peak of `ising-10m` comes in the 14th of 62 stages. Nearly all later ones free and take back memory that is far under it.

## Options

| option | why not |
| --- | --- |
| free only near the peak, by a guess at the next step | The pruning did that. It needed 1 MiB of room, so at P = 4,096, where a whole rank has 3, it always freed. That was 17 of the 41 million faults |
| let the steps trade their buffers | It takes a pair of like sizes for each trade, and frames are shared pages where the other scratch is private |
| move pages between buffers with `mremap` | It fails between those two kinds, and cuts a buffer into mappings that cannot grow as one |
| **free the charge at once, and the pages when their room is needed** | |

## The design

While a build or a pruning lives, a buffer that is trimmed lists its spare pages with its budget. If it grows again, it takes them back. Any charge that would take the sum of charged and idle bytes past the peak so far
first frees idle pages, from the end of the longest run. Charges are what they were, so no plan, refusal or bit depends on it. The pruning's guess is gone.

## Measured

Each figure is from one run with no errors or commits, 16 ranks a machine, on 4 cores of a host with a load of 200 to 400. Counts repeat within 1%. Two evaluations are included.

| `ising-10m`, P = 128 | page faults, millions | kernel, core-seconds | worst rank, MiB |
| --- | --: | --: | --: |
| before | 2.06 | 24.0 | 5.00 |
| idle pages | 1.10 | 15.2 to 16.8 | 4.96 to 5.03 |
| and [one pass a stage](fewer-waits.md) | 0.90 | 13.8 | 5.07 |

`ising-1m` at P = 256 had 2.28 MiB before, and 2.39 after.
With idle pages kept 128 KiB under the peak, as they now are, it has 2.30, for 8% more faults.
Of the faults that remain, a quarter are in the outgoing frame, which takes turns with the blocks' scratch in stages near the peak. A tenth are the processes' start, and a seventh the evaluations'.

## Wrong guesses

- **That the peak of the charges bounds the resident peak.** Some pages are charged and never touched, and idle pages take their place. A served job in just the memory that `plan` named passed its budget by 3 to 30 KiB.
  So idle pages now also stay under seven eighths of what shelves may borrow up to.
- **That trimming was free once it made no system call.** Each call asked the kernel twice for its limits, which was 1% of a profile at P = 512. That is now asked once.
