# Half the rounds: the two passes meet in the middle

## The problem

At P = 4,096 a rank of `ising-91m` has about a thousand values in a round, and an evaluation's 4.7 s are the latency of its 116 rounds. The aim was 70.

## Options

| option | rounds | why not |
| --- | --: | --- |
| recut the stages at any gate, up to 128 | 54, counted | The joined groups lie on different ranks. Finding them takes many rounds of the pruning for each stage, and masks take two words |
| carry slopes forward with the values | 58 | It suits only two or three parameters, and takes half as many bytes again |
| run both passes at once | 58 | chosen; the others were judged on paper |

Adjoints follow a linear recurrence of their own, which needs no values. Only slopes need both. So the backward pass starts from the last stage while the forward
one starts from the first, and each round carries one stage's values and another's adjoints. After they have met, each finds what the other left, and adds
the slopes. It works for any circuit, with the same bytes and the same three sweeps over each pair.

The two routes are joined when they are replayed, so the plan is the same either way.

## What it holds

Both passes write to a slot that the earlier half fills for the later one, so its value waits in a list, at 12 bytes. The later half also keeps the adjoints of
its outputs that leave the rank. Those lie in the slots whose own adjoints left in the same round, which are idle for just as long. Only the surplus takes 8 bytes each, and that is about a tenth of them.
A second array of slots would have been simpler, and about twice as large.

Memory comes before speed, so passes meet only if that takes no rank over 256 KiB. At P = 512, `ising-10m` takes 128 KiB, and the hub would take 285. A rank
of the first has about the share that one of `ising-91m` has at 4,096. Gradients by bands never meet, since bands are added up in the order of the backward pass.

## What it gains

`ising-10m` at P = 512 with `--machines 32`, on one host under a load of 550, in one run of three evaluations each:

| | CPU seconds an evaluation | worst rank, MiB |
| --- | --: | --: |
| `4ad27e01` | 7.5 | 3.2 |
| with placement | 7.1 | 3.3 |
| and passes that meet | 5.3 | 3.4 |

A test holds `ising-200k` under 60 rounds at P = 19 and 70. `ising-91m` has 59 stages, and **was not run at 4,096**.

## On larger ranks

On 32 one-core machines a round took 20 to 40 ms whatever it carried, so the rounds are nearly all of an evaluation of `ising-91m` at P = 512. One of its ranks has 382,000 inputs. At the middle
it has 30,000 straddling values and a joined round of up to 12,000, which come to 550 KiB. A split at stage 46 of 59 would take 220 KiB, and spare a fifth of the rounds.

An experiment allowed a quarter of the inputs' bytes, and moved the split if that was not enough. These are single runs at P = 512 with `--machines 32`,
no commits and no link-time optimisation. Each cell is without and with meeting. The host's load was 250 to 550, so times are left out.

| job | rounds of a build and six evaluations | MB between machines in one | worst rank, KiB |
| --- | --- | --- | --- |
| `ising-91m` | 901, 570 | 799, 737 | 9,124, 9,880 |
| lattice, seed 8803 | 679, 502 | 359, 316 | 3,404, 3,740 |

The worst rank grows by 8% to 10%, and memory comes first, so the limit stayed at first. The growth shows only where the plan
is in memory. With the plan on disk, that rank charged 6,169 KiB in an evaluation that met, and 8,224 in its build. But meeting changes the last bits, so the budget cannot decide.

## Within 9.5 MiB

The aim was then to halve the rounds at P = 512 within 9.5 MiB. A stage takes two because each pass has its own. That experiment is now the product, with a lower limit.
These are what the worst ranks of `ising-91m` would hold for each split of its 56 stages, in KiB:

| first stage of the later half | 28 | 32 | 35 | 39 | 42 |
| --- | --: | --: | --: | --: | --: |
| rounds of an evaluation | 56 | 64 | 70 | 78 | 84 |
| straddling values | 450 | 367 | 348 | 291 | 181 |
| the joined round | 234 | 230 | 230 | 230 | 222 |
| all, in bytes for each input | 1.75 | 1.51 | 1.47 | 1.31 | 1.00 |

Single runs with `--machines 32`, default commits and thin link-time optimisation, on a crowded host:

| limit, in bytes for each input | rounds of a build and two evaluations | worst rank, MiB |
| --- | --: | --: |
| 2 | 307 | 9.62 |
| 1.5, which was chosen | 329 | 9.34 |

So an evaluation has about 67 rounds where it had 112, which **misses** the half. The middle itself is 0.12 MiB too dear. Three evaluations of an earlier commit took 528 rounds with their build, and 363 at the middle, for 8.93 and 9.58 MiB.
Nothing was timed on separate machines. A pass that a release cut, and whose plan now meets, starts again.

Two ways to the middle were not built. A slot's number takes a third of a straddling value's bytes, and would not be needed if the backward pass had come by already. And the joined round holds its values twice.

## Wrong guesses

- **That half the rounds would be half the CPU time.** A joined round has the lanes of both, and routers pay for each lane.
- **That one reader of the plan would do.** With the plan on disk, the passes took turns to evict each other's volume. Each now has its own.
