# Restoring only what the next step needs

## The problem

The trial `evaluations` kills a rank after each 0.6 of an evaluation's CPU time. On seed 10080 that was 0.4 s, and the job began at one round ten times and gave up. Seed 27449 failed too.
That job has 230 MB of plan and 155 MB of values, and a step takes 10 to 35 ms. Before its first commit, a resumed rank did all of this:

1. It copied its whole plan into new pages, with a checksum. The pages alone were about 40% of its time.
2. It went through the plan again, with another checksum, only to size its scratch.
3. It read all values of the pass through the agent's socket.
4. On the way forward, its cut took the checksums of the slots of all later stages.

Spinning was about 3% of what remains.

## What was built

| change | what it spares |
| --- | --- |
| A restored volume of a shelf gets its room at once, and its bytes when a reader comes to it | 1, also in a resumed pruning |
| A commit holds the sizes of the scratch | 2. Without it, the first change gains little in an evaluation. |
| A `LazyArray` holds the values. A stage gets its own slots, and those of as many later stages as any output waits | 3 and 4 |

They were measured only together. [An earlier try](bugs/H7-an-attempt-shorter-than-its-restore.md) lost on two risks. A resumed job is now admitted with the sizes that it had. And if a cut of the
solver's own drops values that are yet to be read, later cuts leave the array out, and that evaluation starts again.

These are the CPU seconds of both ranks, from their start to the commit of a SIGTERM that came as they resumed. The builds had no link-time optimisation, and the load average was 200 to 360 on 32 cores.

| phase | before | after |
| --- | --- | --- |
| build | 0.09 to 0.13, and up to 1.3 in a second run | 0.10 to 0.13 |
| pruning | 0.15 to 0.47 | 0.09 to 0.13 |
| evaluation: median, and range | 0.49, 0.30 to 0.91 | 0.09, 0.04 to 0.39, and once 2.8 in 18 |

The 2.8 s is not traced. A copy of the trial with a fixed life gave these, on the two seeds:

| life | before | after |
| --- | --- | --- |
| 0.25 s | both gave up with 75 | both ended, after 91 and 67 kills |
| 0.12 s | | neither had ended at the limit of 100 kills, but at most 2 attempts began at one round |

Those runs came before the fix below. After it, seed 27449 again took 67 kills, the other ran out of time, and the trial itself passed on both.

## A wrong answer on the way

The first version left the buffer with the replay, which had to ask for slots before it used them. Where two passes meet, it swapped slots one line before it asked. A job of over 16 ranks that resumed
just there gave a wrong answer with status 0. Random stops in 22 jobs had missed that safe point, and the independent check found it. No release had it.

Moving the line would have mended that case. Now the array owns its buffer, and hands out only slices that it has read, so any other slot is out of bounds. It costs a subtraction for each output, which the noise hid.
36 random jobs then kept their bits with a resume at every safe point of their evaluations, at P = 1 to 70. `short_lives.rs` does that for two, and checks that a restore takes under a third of the plan's memory.

## Left

- Where some output waits through most of the circuit, a stage still reads the slots of all later ones. Resumes late in `ising-10m` went from 0.34 to 0.76 s only to 0.06 to 0.29 s.
- A build, a propagation afresh and a probe still read all of their terms. A stage has no safe point within it.
- The agent still checks every byte of the commit before the ranks start. That is now over half of the CPU time of this job's resume. Recovery on full machines was not measured again.
