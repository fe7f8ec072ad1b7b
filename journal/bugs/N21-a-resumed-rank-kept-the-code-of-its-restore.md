# A resumed rank kept the code of its restore

**Found** by the trial `tight` and by storms, while 0.3.0 was written. It stood as a known bug, and could fail CI, which runs that trial on a debug build.

**How it showed.** A tiny served job at the least budget of 4,097,341 bytes reached 4,730,880 after a resume, and a point could get `out_of_memory`.

**The cause.** A rank sheds its resident code at the end of each phase. A restored build has no last phase, and the code was shed only before the restore. So a resumed rank began to serve with 1,940 KiB of code, against 1,012 for a new one. A `build` line added about 100 KiB beside the code of evaluations, in new jobs too.

**The fix.** The code is shed once a restored build is first used, and before and after a `build` line.

| the worst rank, bytes | before | now |
| --- | --: | --: |
| new, five points | 3,964,928 | 3,964,928 |
| resumed, five points | 4,239,360 | 3,592,192 |
| resumed, with a `build` line | 4,730,880 | 3,825,664 |
| new, with a `build` line | 4,100,096 | 3,956,736 |

**Test.** `a_tiny_job_that_resumes_keeps_to_the_least_budget` takes the place of the known bug's script.

**Cost.** A rank faults about 200 pages in again, once for each resume and twice for each `build` line.
