# The finished system on separate machines

[The manual](../docs/scale.md) has today's figures and describes the machines. This has the comparison with 0.1.0, the targets,
and what the runs exposed. Most runs are in [`separate-machines.jsonl`](separate-machines.jsonl), which
`benchmarks/hosts.py --report` reads. There `rel` is 0.1.0, and `new` is one of four builds of the same day's engine.

## Against 0.1.0

In turn on the same machines, with default commits. Seconds, as medians of three on 32 machines and single runs on 256.
0.1.0 ran `chemistry-large` twice, after the new engine's three runs.

| job | machines | measure | 0.1.0 | now | gain | target |
| --- | --: | --- | --: | --: | --: | --: |
| `ising-91m` | 32 | evaluation | 54.7 | 5.35 | 10.2 | 10 |
| | | build | 116 | 51.9 | **2.2** | 3 |
| | 256 | evaluation | 39.1 | 7.2 | **5.4** | 10 |
| | | build | 78.8 | 53.9 | **1.5** | 5 |
| `lattice-large` | 32 | evaluation | 22.4 | 3.18 | **7.0** | 10 |
| | | build | 39.8 | 27.1 | **1.5** | 3 |
| `chemistry-large` | 32 | evaluation | 12.2 | 0.034 | 350 | 30 |
| | | build | 152 | 13.9 | 10.9 | 10 |

Bold is a miss. The three pairs of the first row gained 10.7, 8.9 and 10.0 times, so that target is only just met.

| measure | 0.1.0 | now | target |
| --- | --- | --- | --- |
| written on 32 / 256 machines, GB | up to 68.5, with a waiver in one run of three / 47.7 | 3.9 / 4.1, and 10.8 when the hosts were busiest | 20, no waiver |
| worst rank at P = 512 to 4,096, MiB | 16.55, 9.21, 5.55, 3.74 | 13.2, 7.38, 4.59, 3.41 | never higher; the aim of 12.2, 7.1, 4.55, 3.28 is missed |
| P = 500 against 512 | 1.9 | 0.93 for an evaluation, 1.05 for the build | 1.15 |
| an evaluation at each doubling | | 0.90, 1.12, **1.66** | 1.15 |

`chemistry-large` peaks at 2.49 MiB, above 0.1.0's 2.25.

## Circuits that should hurt stages

Single runs, as build / evaluation / worst rank in MiB. None was wrong where 0.1.0 finished to compare with.

| job | P | now | 0.1.0 |
| --- | --: | --- | --- |
| `scrambling-large` | 512 | **17.6** / 1.03 / **4.67** | 16.4 / 6.85 / 2.98 |
| `hub-large` | 512 | 16.6 / 1.2 / **5.14** | 18.3 / 9.84 / 3.27 |
| `deep-large` | 512 | 68.3 / 14.5 / 14.6 | no answer in 400 s |
| `wide-large` | 464 | 47.1 / 11.7 / 6.08 | no answer in 240 s |
| `one-coset-large` | 464 | 5.66 / 0.16 / 3.13 | 7.29 / 1.34 / 3.52 |

These predate the change that frees the pruning's scratch, which took a third off the worst rank's account on a job of this size.

## Why the build misses

On 32 machines it makes about 540 rounds and reductions, one after another, and the machines are idle for 60% of it. The CPU
alone would need about 22 s. On 256 an empty round takes 44 ms and a reduction 54, which is half of the build before any byte
or any work. An evaluation's 118 rounds take 61 ms each there, where plain TCP would take 34.

The CPU's part is flat. `ising-10m` on two processes, with two evaluations:

| part | share |
| --- | --: |
| homes: taking reports, sweeping, sending, the index | 23% |
| blocks: gates, reports, sorting, the rules | 22% |
| pruning and compiling | 17% |
| page faults and zeroing, since each stage frees its scratch | 11% |
| rounds and copies | 11% |

So on one machine, where rounds are cheap, the build is [slower than 0.1.0's](one-machine-figures.md).

What to try next, in order:

1. Fewer collectives. A stage's two reductions could ride on its rounds, and the replies of the reports on the next stage's terms.
2. Homes picked by a [fitted hash](staged-or-fitted-build.md), so that most reports stay on their machine. Layers with such a hash
   built `ising-91m` twice as fast, and the lattice three times.
3. No sweep of terms that cannot ask. On a Hubbard quench only 3% can.

## What the runs exposed

- **Lost pairs at P = 500**, in [the entry on stages](stages.md#wrong-guesses). Every earlier large run had a power of two.
- **A peak in the pruning.** A rehearsal at P = 4,096 gave 3.75 MiB with a median of 3.0. Smaller blocks were the first guess, and
  changed nothing. A trace of each rank's account showed a rank that held the scratch of every step of one large stage.
- **Cuts within long evaluations.** Past 8 s an evaluation is cut, and writes all of its inputs. The billion terms wrote 200 to
  320 GB where the plan should take about 45, and ranks waited a quarter of each evaluation. Inputs that a cut has already saved could be kept
  apart from those that change. Not done.
- **The disk that a job asks for** is 16 GiB for `ising-91m` at P = 4,096 on one machine, several times what it writes, and the
  refusal comes only after the trial. Not changed.
- **A result's peak** is that of the last attempt, so after a restart it can leave out the build's. Not changed.
- **The agent** is 4.3 MiB a rank on 1,000 machines, since each is counted with the largest one's 17.5 MiB.

The billion terms, the C++ runs and the growth table ran side by side on 744 machines, which slowed them. The runs of `synthetic`
and of faults on 256 machines were taken while those were starting.
