# Small exchanges between a machine's ranks

## The problem

`hot-keys-small` (186,000 terms, 400 layers, 16 processes) built and evaluated at 0.4 times the speed of MPI. A layer
there is 450 values a rank, to 15 partners. In a profile even the busiest rank spent half of its time in the exchange,
so nobody was being waited for: the exchange itself was slow. And builds of the same job took anything from 22 to 70 ms.

## Two causes

- **Cache misses in a row.** After each write or read of a ring came a fence, so that a partner that is going to sleep is
  never missed. A fence waits for the write before it, and that write waits for a line in another core's cache. Each read
  then missed twice in turn, on the counter and on the data. One fence now serves all rings, and the counters and the
  first 512 bytes of every ring are asked for before any is read.
- **Ranks that share a core.** One agent thread wakes all ranks, and the kernel puts them near it. A rank that polls never
  sleeps, so only the periodic balancer parts them.

## Measured

Milliseconds, medians of 15 runs in turn, with other work on the machine's other 16 cores:

| where a rank starts | `hot-keys-small`, build | evaluation | `huge-layers-small`, build | evaluation |
| --- | --: | --: | --: | --: |
| where the kernel puts it | 60.9 | 10.7 | 21.9 | 3.7 |
| moved once to a core of its own (chosen) | 21.6 | 8.9 | 18.3 | 1.8 |
| pinned there | 21.8 | 9.2 | 17.6 | 1.7 |

Pinning gains nothing more, and two jobs on one machine would be pinned to the same cores. The change to the rings took
an evaluation from 11.7 to 9.8 ms, together with the first of the fixed costs below.

A layer's fixed costs went too: 8 KiB of blocks were cleared for each replay, its record was sought up to five times
from the last indexed one, and a short list was read one field at a time.

## What gained nothing

Rings four times as large, which would cost each rank 3 MiB: 0.136 s against 0.137 for an evaluation of `xor-9m`, and
0.57 against 0.60 for `hot-keys-large`, both within the noise.

## A wrong guess

The profile showed 25 to 37 microseconds an exchange, against MPI's 15. Without the profiler the two were nearly level,
and most of the gap in the first survey had been ranks that shared a core.

## Forty milliseconds on another machine

On a second machine, small builds took 53 to 67 ms at P = 16 and 17 ms at P = 12. The suspect was the launcher's table of
open files, which passes 64 entries between the two: with threads, each doubling waits for a grace period of RCU. Growing
it once, before any thread starts, took `huge-layers-small` from 52.5 to 18.4 ms there.

## Cores that other programs want

A rank polls if its own job leaves it a core, and yields between looks. Beside tasks that compute, each yield waits for
a whole turn of every one of them. With 32 tests and a compiler on 6 cores, jobs fell to between 2 and 10 rounds a second,
and three tests ran into their limit of 180 s.

A rank now times its yields. After one of 1 ms or more it sleeps instead of polling for as long again, and each further
one in a row doubles that break, up to 64 times the yield. A fixed break of 20 times the yield was the first idea, and was
not built: on a machine of the job's own, each visit of the agent's threads would have paid for it in full.

Seconds for a job, as medians of runs in turn, in the tests' build profile and with other work on the other 24 cores. The
job is `xor` with 4,000 terms, 20 layers and `one_in` 10, without commits: 50 evaluations beside busy loops, else 1,000.

| ranks and cores | busy loops on each core | runs | always polling | with breaks (chosen) |
| --- | --: | --: | --: | --: |
| 2 | 2 | 3 | 3.55 | 0.16 |
| 8 | 1 | 3 | 3.45 | 0.80 |
| 2 | 0 | 4 sets of 15 | 0.177 to 0.185 | 0.178 to 0.187 |
| 8 | 0 | 15 | 0.166 | 0.168 |
| 8, `--tcp` | 0 | 5 | 1.19 | 1.11 |
| 8, `--commit-every 100` | 0 | 21 | 0.77 | 0.78 |
| 8, `xor-9m` with commits | 0 | 5 | 1.60 | 1.47 |

Without busy loops, every difference is within the spread of the runs.
