# Fewer waits in a build

## The problem

[On separate machines](where-the-time-goes.md) a wait costs 30 to 100 ms whatever it carries. A build of `ising-91m` had 368 at P = 512 and 384 at 4,096, without those of commits. A stage took a tally, about two passes,
and three exchanges in the pruning. One of those reduced a table with a float for each rank, so it sent P squared bytes: 45 a term at P = 4,096. The aim was 200 waits, and the least is 122.

Runs have no errors or commits, and 16 ranks a machine. They were on 4 cores of a host with a load of 200 to 400, so only counts and peaks mean anything, and each is from one run.
Waits and bytes are from `--trace`. Bytes are all that ranks send, within machines too. The hub is `benchmarks/shapes.py` at seed 6203. *Disorder* is a triangular lattice with an angle for each gate.

## The result

| job, P | waits | the pruning's reductions, bytes a term | page faults, millions | worst rank, MiB |
| --- | --- | --- | --- | --- |
| `ising-10m`, 128 | 341, 264 | 6.9, 0.1 | 2.06, 0.95 | 5.00, 5.03 |
| `ising-1m`, 256 | 286, 247 | 200, 3.5 | | 2.28, 2.30 |
| hub, 128 | 271, 222 | 2.7, 0.8 | 1.76, 1.09 | 5.74, 5.62 |
| disorder, 128 * | 784, 576 | 6.2, 3.9 | 5.68, 4.72 | 19.9, 19.7 |
| `ising-91m`, 512 * | 368, 283 | 13.6, 2.1 | 15, 6.1 | 8.8, 8.56 |

Each cell is before and after. The faults fell by [keeping freed pages](keeping-freed-pages.md). Rows with a star, and `ising-1m`, are from before rows got a limit of their own, which adds some passes.
The last row's first figures are from an earlier count, and other work on the sweeps came between the two of the hub and of disorder.

**The aim of 200 is missed.** A stage now takes four waits, and the aim needs three. P = 4,096 was not run, and nothing was timed on a quiet host.

## One pass a stage

A pass was small for the agent's sake, which [no longer holds it](a-router-that-holds-no-pass.md). Many passes carried only what one rank had left over. On `ising-10m` at P = 128:

| a pass has room for | passes | worst rank, MiB | the hub's passes | its worst rank |
| --- | --: | --: | --: | --: |
| 4 bytes a term, at least 128 KiB | 96 | 5.02 | 110 | 5.74 |
| 8, at least 256 KiB | 74 | 5.03 | | |
| 12, at least 256 KiB | 69 | 5.00 | 50 | 7.21 |
| 16, at least 512 KiB | 65 | 5.16 | | |
| **12, of which rows get 4** | 73 | 5.03 | 83 | 5.62 |

All but the first also let lanes of 4 or 32 KiB leave at once. **We took the Ising circuit's peak for any circuit's, and that was wrong.** Its passes are mostly notices, which land in the memory that they have left.
Rows are held twice more, in the frame and as they land.

## No table of demand

The pruning places a group where its outputs go, as far as the ranks stay even. A stage's demand is known only once the requests of the stage after it have come, so it cannot ride on those.

| option | waits a stage | why not |
| --- | --: | --- |
| a table by zones, and an exchange within each zone | 3, and a local one | It saves bytes, and adds an exchange |
| requests leave with their groups, under provisional numbers | 2 | It keeps the table, and each output needs a lookup. With no table it would take 1 wait, but a sender would never hear from the rank that it wishes for |
| each sender evens out its own groups | 2 | At P = 4,096 a sender has 190 groups |
| the table rides on a post | | Every router sends it to each of its neighbours, which is 19 bytes a term on paper, even at 4 bits a rank |
| **pressures** | 2 | |

A rank's inputs that are not yet fed foretell its demand. It gives their number, with half of its excess so far, in one byte of each lane of requests. Senders refuse their weakest wishes for a rank that is over the mean.
*Gain* is how many times as fast the refusals rise as that pressure does. At P = 128, with no table at all but in each job's first row:

| job | rule | fullest rank over the mean, in the end | in a stage | fullest zone in a stage | outputs that leave their zone |
| --- | --- | --: | --: | --: | --: |
| `ising-10m` | table | 1.06 | 1.15 | 1.04 | 16.1% |
| | gain 1 | 1.06 | 1.45 | 1.08 | 17.3% |
| | gain 1, with an eighth of the excess | 1.09 | 1.44 | 1.09 | 16.9% |
| | gain 4 | 1.02 | 1.61 | 1.06 | 18.6% |
| hub | table | 1.13 | 1.21 | 1.06 | 52.1% |
| | gain 1 | **1.73** | 2.58 | 1.19 | 56.1% |
| | gain 4 | 1.13 | 2.26 | 1.21 | 56.4% |
| disorder | table | 1.09 | 1.17 | 1.05 | 23.5% |
| | gain 1 | 1.08 | 1.99 | 1.16 | 24.7% |

**We had guessed that demand follows the inputs in proportion.** But a group wishes for the rank with *most* of its outputs, so where those are scattered, a rank with a few more inputs wins far more groups.

So pressures keep memory even, and not each stage. That costs every evaluation where each rank has a core, and the table's wait is paid only once. The product therefore has both. Its gain is 2. After a stage in which a rank got
half as much again as the mean, and 48 KiB more, the next eight use the table, but only if the groups outweigh it. Up to 64 ranks always do. `ising-91m` then used it in 8 stages of 58, and disorder in about 60 of 96.
The evenness under that final rule was not measured again. Expect **the Ising circuit's stages to be less even than they were,** at about 1.5 times the mean for the fullest rank.

## Tallies

A tally has 3 KB. Groups of ranks traded their results, which sent 17 copies from each machine at P = 4,096. Past 1,024 ranks it now goes up the tree and down again, in the same order of arithmetic.
On paper that is 1.2 bytes a term for 10.3, and one more hop. A rank sent 5.9 KB for a tally at P = 1,100, and 7.1 at 320.

### Not built: a tally that rides on the next pass

It would bring a build to about 200 waits. Three things stand in its way.

- **The verdict can undo a stage,** and a sweep destroys what that needs. A copy of the rows would do, and takes 100 to 380 KiB for `ising-10m` at P = 128.
- **The survey decides whether classes go home.** It said no in 9 of about 60 stages, scattered among the others, and a wrong guess either floods a home or costs a pass.
- **Only the survey stops a flood.** No sender can see one, since a class of 20,000 terms is five rows from each of 4,096. Lanes within their quota could bring one rank 2.6 MB before it knew.

The survey's 3 KB could not ride either. A pass of notices alone could carry the verdict safely, but spares no wait once a stage has one pass.

## A pass ahead

A rank with two terms for each byte of a pass sweeps its next pass before it reads the last. That takes half a million terms. It needs no agreement, since a rank that has more to send knows that another pass follows.
Only the answers must be agreed on, and they come a pass later for all. The count of waits is the same, but each has a pass of slack.

A replayed trace of 32 machines with a rank each promised 25 to 27 s for 31. **That has not been measured.** `ising-10m` at P = 4 had 106.1 MiB and 16 to 18 core-seconds either way, in three runs each.

## Groups that stay are not packed

One rank now copies its groups straight into drafts. Packing and unpacking were 8.5% of a profile of `ising-10m` and 8.0% of the lattice's, and the copy is 2.9% and 3.0%.

On P ranks only one group in P stays, and the table says which only after they are packed. So they still all are.
