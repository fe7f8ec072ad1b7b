# Finding the size of a `pauli` job

The pilots described here gave way to [counting on the ranks](counting-on-the-ranks.md).

## The problem

A job must be refused before it commits anything, the prediction must lie between the real peak and 1.5 times it, and
an ample budget must not pay more than a tenth of the build for that. But the size is known only after the build.

## Options

| design | verdict |
| --- | --- |
| Pilots on the ranks themselves | At large P a build's time is its messages, so each pilot would cost as much as the job. |
| Pilots on rank 0 | Its peak would be the worst rank's, and would not fall with P. |
| A counting pass that retains nothing | It cannot know what pruning keeps, and the saved values of the kept pairs are the largest part. Pruning kept 62% of the pairs of `ising-10m`, and 7% on a circuit of long strings. |
| Pilots, and if need be the whole build, in threads on the launcher's machine | Chosen. The same code runs, so the counts are the job's own. |

A job too large for the launcher's machine goes on trial: the ranks build it under their budgets with no safe point,
and keep the result if it fits. That loses no more in a crash than a counting pass would, and does not build twice.

## How far pilots can be trusted

The circuit of `ising-91m`, at coarser thresholds than its 5e-5:

| threshold | terms | pairs | extrapolated from this row and the one above |
| --: | --: | --: | --: |
| 1e-2 | 7,371 | 22,550 | |
| 5e-3 | 28,123 | 81,871 | 205 million |
| 2.5e-3 | 98,389 | 339,465 | 115 million |
| 1.2e-3 | 380,154 | 1,449,953 | 132 million |
| 6e-4 | 1,406,130 | 5,314,965 | 153 million |
| 3e-4 | 5,129,772 | 20,178,706 | 146 million |

The truth is 91 million. The guess runs high, because the limit on weight bites only later, and a pilot 180 times
larger is hardly better than a small one. So pilots can show that a budget is ample, but cannot give a figure within
1.5 times, and `plan` counts exactly whenever the machine can hold the job.

The exact count sorts terms and pairs into 65,536 buckets by the owner hash. That gives the fullest rank at any P,
whatever the structure of the keys, and makes the search for the smallest P cheap.

## What failed

The first version put its safety margin on the disk as well, and refused `ising-91m` for needing 88 GiB. A guess may
now only accept a job. If the launcher would refuse it for any reason, the job is counted.

A circuit of 32,000 gates with small angles broke the extrapolation. Its coarse pilots hold the observable and no
pairs, and then the threshold passes the sines and everything asks at once. Carried on, that jump made a job of
100 MiB look like terabytes, too large to count. Pairs are now taken to grow no faster than terms do, or than
four times a step, and a job is given up as uncountable only if it is too large at that modest rate.

## Terms that level off

3,000 random long gates at an angle of 0.02 make 492,402 terms at every threshold from 1e-4 to 2e-5. Terms come in
generations, each a sine smaller than the last, so pilots see about 1,500 terms and then, in one step, the whole job.
Extrapolation needs two pilots past the jump.

| option | verdict |
| --- | --- |
| Cut off a pilot that jumps, and go on trial | Free, but a job with more jumps to come would build for hours with no commit. Not built. |
| Learn the distance between jumps from the pilots | Small pilots take two steps at a time, so it is known only to a factor of 4. Not built. |
| One pilot at the threshold divided by the largest sine | Chosen. It makes just the terms that ask in the real job, and each can make one term a layer. |

Time from launch to the end of the build, at P = 4 with `--memory 500MiB`, in single runs on a busy machine:

| threshold | before | after | CPU before | CPU after | agent's peak before | after |
| --: | --: | --: | --: | --: | --: | --: |
| 1e-4 | 1.40 s | 0.18 s | 3.7 s | 0.55 s | 26.5 MiB | 5.8 MiB |
| 2e-5 | 2.47 s | 0.18 s | 6.8 s | 0.54 s | 57.1 MiB | 5.6 MiB |

## A bound in place of pilots

Pilots took 52 ms of the 131 that a lattice of 94,000 terms took to build. No gate raises the sum of the squared
coefficients, and a term asks only if `c² sin² θ` is above the threshold's square. So the pairs of a job are at most
`Σ c² · Σ sin² θ / min_coefficient²`. That is hundreds of times too high, but it is certain, which no extrapolation is,
and for small jobs on a large machine it is enough. It needs no terms, so the launcher works it out without a child.

Starting the ranks first and sizing the job beside them would also hide the pilots, but it takes a core from ranks that
wait for each other, and a refusal would come after they had started.

## Where it runs

Pilots first ran in the launcher, which goes on to be the agent, and showed in its peak. Now a child makes the whole
verdict. Sending it only the pilots would have left 2 MiB of buckets in the agent, twice.

On a cluster every host sizes the job before any link is up. Hosts with much memory would each have built `ising-91m`
on their own, and others not, and a host that is minutes late is taken for absent. Letting host 0 decide for all has the
same wait. So a host counts on one core, within its ranks' budgets and 256 MiB, and leaves the rest to the trial.
One host's part for `ising-91m`, with 16 ranks a host:

| hosts | `--memory` | CPU | peak |
| --: | --: | --: | --: |
| 32 or 256 | 230 MiB, about a rank's share of 4 GiB | 0.01 s | 4.6 MiB |
| 256 | 16 MiB | 0.03 s | 5.6 MiB |
| 256 | 6 MiB | 1.0 s | 94 MiB |
| 32 | 26 MiB | 2.7 s | 226 MiB |

## Left open

- One large angle among small ones hides the generations, and pilots may again be as large as the job.
- Without `--memory`, a host that is short of memory refuses alone, and the others see it as absent.
