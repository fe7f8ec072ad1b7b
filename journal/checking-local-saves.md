# Checking local saves

A model that had written none of the code read the change that brought local saves, and tried to break it. It found no wrong answer, no undone commit and
no mixture of two saves. It found one way to get nowhere. The machine had a load of 120 to 400 on 16 cores, so nothing here is a timing.

## A job that keeps losing disks

Three rules met. The first cut after a failure was a local save again. The credit for a commit begins anew in each attempt. And a local save counts as progress,
which forgives the restarts. So a job that lost a disk more often than it could afford a commit went back to the same commit each time, and never gave up.

The simulation made no commit through three such losses. On real processes the job went from round 90 back to 28, saved round 38 locally, and went back to 28 again.
It then committed round 34, so the guess that it would stand still for ever was too strong.

| option | verdict |
| --- | --- |
| after any lost save, the next cut is a commit | That cut comes within seconds, so each loss would gain only those. It also makes a single lost machine dearer. Not built |
| no local saves in such an attempt | It may last for hours. Not built |
| if the lost save's attempt had made no commit, all cuts are commits until one has reached its round | Kept. They come at the doubling intervals of any attempt that follows a fruitless one, and the rule needs no constant |

## What was tried

| | |
| --- | --- |
| the simulation's random faults with dear copies | 32,500 fresh seeds. Only 901767 failed, before any local save: two of three folders were put back, and then a newer backup of one, which the job rightly refused as another history |
| a new schedule in which each fault waits for a local save: drains, resizes, other lists, power cuts in a restart, lost and damaged disks | 8,500 seeds. One ended in the refusal that added hosts and a lost folder can bring without local saves too. With `--accept-loss` it undid no commit |
| the random drains, slow machines and rebuilds, with copies made dear | 1,500 seeds of each of four, all passed |
| 36 trials of the independent check, on a build that cut every 20 ms and made 11 of 12 ordered cuts local | 424 faults, and no wrong bit. One trial went back to its commit after damage, as it should, which its judge does not allow for. One passed its budget, as below |
| two folders with a local save, each launched on 1, 2 and 3 machines, at another pace, with shared storage and at another P | right answers |
| the same folders under `30f970d` and `938a364` | They drop the save and keep the commit. They finish the `synthetic` job and refuse the `pauli` build, which today's program then finishes |
| disks of 1 to 3.2 times what `plan` asks for | None filled |

A limit of 48 Mbit/s on loopback, with one core for each host, brings real local saves from `ising-1m` within 15 s. The check's three trials use that, and no switch in the product.

## What is left

- Those two small jobs made no local save on 2 and 2.2 times the disk that `plan` asks for, and used under a fifth of it. At 3 and 3.2 times they did. The test for room allows for four cuts
  besides all that is stored, and adds up to 32 MiB a thread to each.
- A program that is built without LTO can pass its budget with status 0: 9,244,672 bytes for a plan of 9,179,127, where one with LTO takes 8,740,864. That needs no fault.
  The likely cause is the fixed saving that the plan assumes from the order of the code.

## Values that are logged before a commit

A series' lines and a ladder's rungs reach the log before any commit covers them. They are progress, like the round, and claim no saving. Each follows from the job, P and
its cut-off, so a crash cannot make one false. The check kills a ladder just after a rung's line, and finds the same bits in the result. To hold each line for a commit would
cost a long series a commit a step, or hide its values for minutes. So they stay, and the promise says so.
