# Many parameters, and many points

## The problem

A job with 200,000 parameters and a handful of terms took 11 MiB on every rank at any P. With 16 points of 50,000 numbers
waiting under `--points`, a job that was accepted at 9.4 MiB stopped with status 3 at 14.9. Reading the code for everything as
long as a point gave this list, for N parameters:

| what | was | is |
| --- | --- | --- |
| the build's point | 8N on every rank | read from the payload, 64 numbers at a time |
| the points of a pass | 8N each, three times over; eight were read whatever the pass had room for | the same; held only up to 8,192 parameters |
| waiting requests | eight, in about three copies on every rank, uncounted | one file for each machine |
| the sums of slopes | 8N a point on every rank, and 16N for the reduction | those of 4,160 gates; the totals are dealt out |
| the gradient that a pass returns | 8N a point on every rank | stays dealt out |
| finished evaluations, and propagations afresh | all on rank 0 | dealt out |
| the published answer | five more copies on rank 0 | 16 KiB at a time |
| the launcher's queue | the whole file of points | 16 MiB |

## Points

A stage needs the angles of every later stage that its outputs wait through, and finds out which block by block. So a rank
needs any parameter at any time, and cannot ask an owner for it in a collective. That leaves a file. The payload already was one.
For requests, the agent writes a second memory file, and the first rank of every other machine copies it from a broadcast.

Mapping the file would have kept plain slices in the code, but pages that are touched count as resident, and a point's digest touches all.

## Slopes

The same waiting makes a rank's slopes dense: one stage can add to every later gate's. Sparse sums would therefore help only
where most parameters are unused. Handing the sums over after every stage would not bound them within a stage, and takes stages times
bands reductions. Neither was built.

What was built keeps the flow of each output that waits past its *band* of 4,096 gates. When the backward pass leaves a band, those
flows are swept through one later band at a time, and each sweep ends in a reduction and a safe point. A circuit of 200,000 gates
has about 1,200 such reductions, beside over 6,000 stage steps. The reduction's tree fixes the order of arithmetic, whatever the number of points
in the pass. An open round to the parameters' owners would not have, since the size of a record decides how it is cut into passes.

Against it stands the same code with whole sums and whole points ([the patch](../experiments/whole-gradient/README.md)). The figures are
medians of three or five runs on three cores of a busy machine, so times are rough. Worst rank, in MiB:

| 200,000 parameters, one point | P = 1 | 4 | 16 | 128 |
| --- | --: | --: | --: | --: |
| `752b25e` | 12.2 | 16.0 | 14.1 | 15.8 |
| whole sums, with everything else in the first table | 6.4 | 9.5 | 9.0 | 9.2 |
| bands | 4.8 | 3.1 | 2.6 | 2.1 |
| the same circuit with 2 parameters | 1.7 | | 1.8 | 1.7 |

In single runs, nine points took 94 MiB at P = 128 and now take 2.6, and the job takes 1.8 s for 9.9. With 100,000 points of two parameters
at P = 16, it is 3.0 MiB for 18.9, in the same time.

| at P = 3: MiB, and ms an evaluation | before | whole sums | bands |
| --- | --- | --- | --- |
| `ising-1m` | 20.7, 48 | | 20.7, 52 |
| 4,000 gates and parameters, scattered | 6.0, 37 | | 5.8, 35 |
| 20,000 gates, with parameters in order | 4.4, 79 to 87 | 4.0, 82 to 102 | 3.5, 102 to 151 |
| 20,000 gates, with parameters at random | 4.3, 74 to 89 | 3.9, 59 to 70 | 3.5, 251 to 294 |

The first two rows do not use bands, and keep their bits and rounds. Served in turn with the earlier build, 200 times at P = 1, their
quickest evaluations took 37 ms for 39, and 22 for 22. The last two have 127 terms or fewer, so reading gates is all that they do. Parameters at random cost a read
for each gate of each stage that is not cached. That is the price of a rank that holds no point. It shrinks once stages are not read
again and again, or if the launcher numbered parameters in the order of the gates.

## What remains for each parameter

| where | bytes |
| --- | --- |
| a rank, up to 8,192 parameters | about 40 for each point of a pass: the point, the sums, the totals and the reduction's scratch |
| a rank, beyond that | 8/P for each point of a pass |
| a rank, with bands | none, but 8 for each of its outputs of one band that wait past it |
| a rank, at any length | 8/P for each finished point, in pieces of 16 KiB |
| a machine | 8 for each point of the job, and for each request that was last shown |
| the launcher, and the agent of rank 0 | a few copies of the whole answer, which has 2^24 entries at most |
| a solver that calls `evaluate` | its own point and gradient, whole on every rank |

## Found on the way

- Passes of eight points kept their buffers, up to three quarters of the budget, while the log still had to grow. They are now
  freed when the room runs short.
- A checked job that served kept the terms of its trial, so it asked for more than `plan` had printed. It also saved a count
  that had skipped its `evaluate_at`.
- The file of requests is held to `ulimit -f`, so the launcher shows no more than fit.

## Wrong guesses

- Fetching a value, a gradient and a time for each point in messages of their own, and reading a point of two numbers from its file at
  every use, looked cheap. Together they doubled the time of 100,000 points. Rank 0 now takes a whole piece, and a short point is read once.
- Two barriers around the file of requests added 70 µs to a point of 190. On one machine nothing is copied now, and it is 173 for 164.
- The prediction allowed for propagations afresh, though a count already has them.
