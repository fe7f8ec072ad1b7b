# Room for a trillion terms

10^12 terms on 4,096 to 16,384 processes are 2.4e8 to 6.1e7 terms a rank. This is a reading of the fields that carry visits
and slots in `propagator` and `replay`. The other crates were only searched for their named bounds. No job of that size has run.

## The limits

| what | before | now | past it |
| --- | --- | --- | --- |
| visits in a build | 2^38 | 2^46, and less on over 2^17 processes, where an id would not divide exactly | refused |
| visits on a rank | 2^32 | the same | refused |
| inputs of a replay on a rank, at 16,384 | 2^26, unchecked: only the limit on visits kept ranks from it | 2^30 | refused |
| stages | 2^24 | 2^24 up to 1,024 processes, and 2^20 from 16,384 on | refused |
| a filed zero's visit and tail | one word, which a 39-bit visit fills | two words | |
| bytes of rows on a rank | 2^40 | the same | refused |
| rows in one part of a survey, or with one mark of a home | 2^32 over all ranks | the same | the sum saturates, so a flood or an uneven home may go unseen |

A row's visit gets its sixth byte only in the stage that passes 2^40, as it gets its fifth at 2^32. A notice that waits and an
answer that is owed have one more byte in every job. Nothing on the wire grows. The time that this costs was not measured.

The test starts the visits of 260 ranks, in threads, two short of 2^40. Fewer ranks cannot get there with 2^32 each.

## `plan --estimate`

It counts the job at cut-offs that halve, for 25 s or until 1 GiB is too little. Terms are carried on as a power of the cut-off, and
bytes on a line in the terms, both through the last two counts. [Such pilots run high](pauli-size.md), since a limit on weight bites late.
So the estimate gives no verdict. The terms of the Ising circuit:

| cut-off | weight 14 | weight 16 | weight 18 |
| --: | --: | --: | --: |
| 8e-4 | 817,115 | 935,900 | 967,911 |
| 4e-4 | 2,850,912 | 3,494,959 | 3,717,265 |
| 2e-4 | 9,776,156 | 13,137,608 | 14,576,101 |
| 1e-4 | 30,992,523 | 47,297,821 | 55,608,149 |
| 5e-5 | 91 million | 165,536,679 | 213,852,469 |

On 2 cores of a loaded host, one run each:

| weight, cut-off | P | seconds | estimated terms | real | estimated worst rank |
| --- | --: | --: | --: | --: | --: |
| 14, 5e-5 | 512 | 9 | 1.21e8 | 9.13e7 | 8.7 MiB |
| 16, 1.6e-5 | 512 | 10 | 1.90e9 | 1.16e9 | 78 MiB |
| 18, 5.5e-6 | 2,048 | 13 | 1.7e10 | | 194 MiB |
| 22, 5e-7 | 16,384 | 9 | 2.7e12 | | 3.1 GiB |

## A tiny job on many ranks

Two terms, with default commits and 64 ranks for each agent, on 16 cores of one shared host, at `a130c89`. One run each:

| P | seconds | worst rank, MiB | private memory of a rank, KiB | worst agent, MiB |
| --: | --: | --: | --: | --: |
| 4,096 | 3.4 | 1.16 | 312 | 12.1 |
| 8,192 | 6.7 | 1.16 | 344 | 13.8 |
| 16,384 | 15.8 | 1.18 | 408 | 14.5 |

A rank's private memory grows by 8 bytes for each other rank.
