# What a rank holds

## The problem

The worst rank of `ising-91m` took 9.38, 5.72, 3.91 and 3.38 MiB at P = 512 to 4,096. The aims were 8.5 and 2.9 at the ends, and 6.5 and 2.6 at the least budget. The last doubling gained only 14%,
and two small jobs had grown past the release. We blamed the sizes of passes. That was mostly wrong.

## The census

[A patch](../experiments/census) notes each array by the line that grew it, and reads the exact resident size before anything is freed. These are KiB, of `938a364` with link-time optimisation,
on one host with default commits. The run at P = 4,096 had glibc's cache of chunks turned off already.

| the build at P = 4,096 | median rank | worst rank |
| --- | --: | --: |
| code and constants | 1,336 | 1,348 |
| stack | 192 | 192 |
| heap, at the phase's end | 136 | |
| rings and the board | 48 | 48 |
| terms and zeros | 328 | 476 |
| two frames, notices, questions and answers | 404 | 180 |
| the block at work | about 200 | about 720 |
| tables of the stage | 144 | 144 |
| tables as long as P | 32 | 32 |
| **all, with smaller parts** | **3,024** | **3,440** |

So the terms were a ninth of a rank, and code nearly half. The worst rank was the one with the largest class. It peaked while it wrote that block's results, beside the index and the masks that had found them.
The pruning's worst was 3,012 and the evaluation's 3,184.

At P = 512 the peak is the evaluation: 3,608 of plan and 3,284 of inputs, on a rank 4% over the median. The least budget is set by the build. There a rank held 2,380 of zeros and 604 of rows, and a pass three times over:
852 of notices, 636 going out and 600 coming in. Only a rank whose notices do not fit one pass has the third copy, which is why it was the worst.

## What was changed

None of it changes a bit or adds a round. Gains are KiB a rank. They come from the mappings of one rank of `ising-10m` at P = 512, which has about the terms of a rank of the large job at 4,096.

| change | gain | for the machine too? |
| --- | --: | --- |
| link each phase's functions together | 240 in the build and 125 in an evaluation, with a list that was already stale | no: code is shared |
| shed constants that hold addresses, like code | 50 | no |
| turn off glibc's cache of freed chunks | 75 in the build and 110 in an evaluation | yes |
| box the 8 KiB that every move of a `World` copied on the stack | 36 | yes |
| make and end phases in frames of their own | not measured alone; that frame had 60 | yes |
| free a large block's index and masks before its results are written | about 190 on the worst rank, by the census's sizes | on that rank |
| free the outgoing frame before lanes are read, and the tables of length P before blocks run | not measured alone | yes |
| free notices once they are in the frame | 570 of the least budget, for `ising-10m` at P = 66 | yes |

**The heap.** A rank with 25 KiB of live blocks had 328 KiB of heap resident, just after `malloc_trim`. glibc keeps seven freed chunks of each of 64 sizes, and counts them as in use, so each pins its page.
Only `GLIBC_TUNABLES` turns that off. The agent sets it for the bundled solvers alone, since a user's may have threads.

**The order of code.** A build runs 468 functions of 716 KiB, and they lay on 1,270 KiB of pages. [An earlier script](rank-code-floor.md) of hand-picked patterns was given up because it went stale, at 64 KiB for each stray.
Code is now mapped by the page, so a stray costs 4, and `scripts/order-code.py` writes the list from a trace. Names lose their hashes, so one pattern takes every instance of a generic function. That left 62 KiB of
functions on 204 KiB of pages. Seventeen of those were `Buffer::grow`, which is no longer generic.

This lowers the figure that budgets are held against, and not what a machine holds. It still lets a machine take more terms, because `plan` asks 640 KiB less for each rank of a program that was linked so.
Without that, a prediction came to 1.59 times its peak.
With it alone, another fell 3 KiB short in a test build: a synthetic job at P = 2, which fills its rings and has next to no rounds. Such jobs now get up to 384 KiB back, less a quarter of what their rounds are allowed. That quarter is fitted, not derived.

**The start.** In a test build, a tiny job's peak was that of the C library's start, up to 2,388 KiB, since each page brings its neighbours until `main`. Tests subtract that floor, so it hid real growth. We guessed at a huge page
in the page cache, and `smaps` showed none. The first order was no help, because it spread the C library among the phases. With all that runs before `main` in one place, the floor is 1,440.

## Results

The worst rank in MiB, from single runs with link-time optimisation and default commits, on one host under a load of 100 to 480. The later builds also have the build's shorter rows.

| job | P | before | after | the later build |
| --- | --: | --: | --: | --- |
| `ising-91m` | 512 | 9.38 | 8.75 | `538acb2f` |
| the same at the least budget | 512 | about 9 | 7.84 | the first four changes, with the census and the old floor |
| the least budget itself | 512 | 10.43 | 9.77 | `538acb2f` |
| `ising-10m`, with the large job's share at 4,096 | 512 | 3.15, with the census | 2.67 | all changes but the last, with a stale list |
| the same, with its share at 16,384 | 2,048 | | 2.09 | the same |
| `lattice-large`, as 32 machines | 512 | 3.75, on separate machines | 3.40 | `538acb2f` |
| `zipf-9m`, as 32 machines | 512 | 3.01, on separate machines | 2.71 | `538acb2f` |

A machine's total for each rank fell less: from 2,260 to 2,047 KiB in the fourth row, of which about 20 were the census's own.

So the aims at P = 512 are missed. The plan and the inputs alone are 6.7 MiB there. What could still go is about 0.1 in the last pages of the plan's volumes, 0.3 of frames and 0.1 of rings.
At the least budget, shelves borrow whatever the account has spare, so the peak follows the budget and not the need. The large job was not run again at P = 1,024 or more.
At 16,384 its tables of length P would add about 0.25 MiB to the fifth row, by arithmetic.

## Tried or weighed, and left

| option | verdict |
| --- | --- |
| Passes whose size follows the budget | The order of arrivals fixes the order of slots, so bits would follow the budget too. |
| Smaller passes for all | About 12 more rounds to save 170 KiB on each copy at P = 512, by arithmetic. |
| A threshold of 16 KiB for `malloc` to map and trim | 9,116 to 9,036 KiB for `ising-10m` at P = 66, in one run. Too little for a system call on each large vector. |
| Shedding code around each pass | It would lower only the figure, for some hundred faults a stage. |
| A cap on the record that stays in memory beside a slow disk | Such a rank kept 0.6 to 2.8 MiB of it at P = 512 on a loaded host, and the build was then the peak once. It is room that nothing else wants, and a cap would make the build wait. |
