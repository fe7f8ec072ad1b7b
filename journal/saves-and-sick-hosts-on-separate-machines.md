# Saves and sick hosts on separate machines

## The first questions

[The last runs](shelves-zones-and-rails-on-32-machines.md) found that commits added 35% to a build of 1.16 billion terms, and that a crash could still lose 64% of it. Rehearsals on one host had predicted neither,
since there a second copy costs no core. Cuts are now saved to each machine's own disk where second copies are too dear. Only separate machines can say:

1. What does saving cost that build now, and how much can a crash lose?
2. Have fewer rounds and bytes made the build of `ising-91m` faster than the release's?
3. With one fault each minute, how fast do answers come, beside the release's? On one host, a sick machine's load slows the sound ones too.

The targets are set for 32 one-core machines at P = 512, so that is the cluster.

## The first answer: `b58eaf1` against `30f970d`

These virtual machines were slow and unsteady: the release took twice as long as on the last ones. In one sample of the build, the fastest was idle 69% of the time and the slowest 5%. So only figures in one row compare.

1. The large build ran once each way, and took 348 s without commits and 412 s with them. That is **18%**, or 14% without the plan's commit. A crash could lose 22%. But **a destroyed machine would have lost 99%**,
   since local saves used up the credit, and no commit came between 8 s and the end. An answer took 28 s, and 57 with a frozen machine. Evaluations were cut just before their ends, for nothing.
   [The pace was changed](local-saves.md) for both.
2. No. In two runs each, `ising-91m` built in 48 and 55 s with the release, and in 55 and 58 s now. Its evaluations went from 6.0–11.9 s to 2.8–6.7, and its worst rank from 10.88 MiB to 8.78.
3. `benchmarks/fault_a_minute.py` ran once with each program, on `ising-91m` without errors.

| | `30f970d` | `b58eaf1` |
| --- | --: | --: |
| the median answer before any fault, s | 9.1 | 6.9 |
| answers in the ten minutes | 18 | 95 |
| their median, s | 14.1 | 4.4 |
| the slowest 1%, which is the slowest, s | 89 | 34 |

The faults were a link of 100 Mbit/s, a tenth of the CPU, 20% loss, crashing ranks, a slow disk, a full disk, a drain, four neighbours destroyed, a tenth of the first host's CPU, and one host destroyed.
The release gave up again and again while ranks crashed, and gave no answer after the four were destroyed. Its figures leave out that last wait. No answer of either was repeated or changed.

The run also showed what no simulation had. Hosts with no fault were left out one after another, for being twice as slow as the median, though the next was nearly as slow. The slow link was never named.

## The second questions

1. Does the changed pace bring the large build's cost under 15%? That takes the same 32 machines.
2. How long does an evaluation of `ising-91m` take at P = 4,096, beside the release's? On one host, 128 ranks share each core, so time says nothing there. The target is set for 256 machines.
