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

## The second answer: `b530d25` against `30f970d`

Each question had other machines, and both kinds were steadier than the first.

1. Yes, in one run each way. The build took 223 s without commits and 239 s with them, which is 7%. A crash could lose 57 s, or 24%. **A destroyed machine would still have lost 98%,** since a commit is forced only
   after 15 minutes. The release lost seven eighths. An answer took 9.0 s (8.5 to 11.3), and 30 with a frozen machine: 3.7 s to notice, 7 to resume, and a slower evaluation.
2. Half as long. The builds are still slower than the release's. Each cell has the release first, and errors are off.

| machines | P | runs | build, s | evaluation, s | worst rank, MiB |
| --: | --: | --: | --- | --- | --- |
| 32 | 512 | 3 | 28.5 (24.5–52) to **31.8** (28.4–33.1) | 3.59 (3.46–3.89) to 2.14 (1.72–2.34) | 10.88 to 8.71 |
| 256 | 4,096 | 2 | 17.1 and 18.2 to **18.3 and 22.3** | 3.55 and 4.02 to 1.69 and 2.05 | 3.32 to 2.82 |

## One idle host: `ff9d107` against `30f970d`

They ran in turn, three times each, at P = 16 on 16 cores, with default commits and errors off. The shapes have seed 9241.

| job | build, s | evaluation, s | worst rank, MiB |
| --- | --- | --- | --- |
| `ising-91m` | 17.5 (16.4–19.8) to **18.0** (18.0–18.2) | 1.12 (1.02–1.13) to 0.73 (0.71–0.74) | 311 to 219 |
| `lattice-large` | 2.17 (2.17–2.22) to **2.50** (2.47–2.51) | 0.51 (0.48–0.52) to 0.44 (0.43–0.46) | 49 to 42 |
| `hub-large` | 1.04 (1.04–1.06) to 0.97 (0.94–0.97) | 0.17 (0.16–0.17) to 0.16 | 35 to 20 |
| `scrambling-large` | 2.45 (2.41–2.49) to 1.82 (1.81–1.84) | 0.22 to 0.21 (0.20–0.21) | 56 to 25 |
| `wide-large` | 3.51 (3.46–3.55) to **4.37** (4.36–4.38) | 0.60 (0.59–0.60) to 0.46 (0.46–0.47) | 90 to 53 |

In one more run, default errors changed no build by over 3%, and their own time was 0.03 s at most. These circuits drop so much that little is estimated.
The worst rank of `ising-91m` was 8.67, 5.20 and 3.72 MiB at P = 512, 1,024 and 2,048, in one run each. At `938a364` it had been 9.38, 5.72 and 3.91, and 3.38 at 4,096.

On a long-used and busy host, the same builds were 1.0 to 1.4 times as fast as the release's. The three that lose here are those with large records. A fresh virtual machine pays much for each new page of its
page cache, which would explain that, but it is not shown. Direct I/O is the next thing to try.
