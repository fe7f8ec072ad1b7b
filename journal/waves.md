# Replay layer by layer, or in waves

## The problem

Layer by layer, an evaluation of `uniform-90m` at P = 512 took 110 s on 32 cores, and a rank sent 525,076 messages in the
job. At 16 processes over TCP the MPI baseline spends 2 s of its 2.4 s on `uniform-9m` in messages. A better radix could
give a small factor at best. But a term sends in only 10 of 5,000 layers, so hardly any send depends on the layer before.

## Options

1. **Schedule every entry as early as its dependences allow.** The longest chain is about 50, so 5,000 layers would become
   about 50 exchanges. It needs a reply to every entry during the build, scatters the senders that were consecutive,
   and makes each wave a fifth of the whole state.
2. **Self-contained groups**, each replayed in as many sub-steps as its longest chain. A group of 8 layers already has
   chains of about 4 among its million entries, so it saves a factor of 2.
3. **Announce, then send.** One round tells owners what is coming, and a second carries what is not blocked. It doubles
   the cache misses of the build.
4. **Send everything, and repeat what was too early.** Chosen. The one round is both the announcement and the layer. A
   send that turns out to be blocked travels as zero, and its repeat in the next wave is how the owner learns that it is
   still to come. No rank needs to know anything but what it sends and receives.

The first three were worked out on paper only.

The catch in all of them is the write that must not overtake a blocked read. Blocking that write at its sender is
recursive, and never ends on a swap within one layer. Holding it at the owner is local, and its transpose is just as
simple, so the backward pass needed no schedule of its own.

## Measured

Build / evaluation in seconds, 16 processes on an otherwise idle 32-core virtual machine, `--no-commit`, medians of three:

| job | links | layer by layer | waves | MPI |
| --- | --- | --: | --: | --: |
| `uniform-9m` | rings | | 0.61 / 0.35 | 0.85 / 0.41 |
| `uniform-9m` | TCP | | 0.64 / 0.41 | 3.30 / 2.46 |
| `zipf-9m` | TCP | | 0.68 / 0.28 | 3.15 / 2.34 |
| `xor-9m` | rings | 0.32 / 0.17 | 0.36 / 0.19 | 0.36 / 0.14 |
| `xor-9m` | TCP | 0.40 / 0.32 | 0.38 / 0.22 | 0.47 / 0.35 |
| `xor-90m` | rings | 2.79 / 2.54 | 3.49 / 2.88 | 4.44 / 2.56 (one run) |

At P = 512, with commits on and on a busy machine, the whole of `uniform-90m` fell from 295 s to 26 s. The comparison at
P = 4,096 is in [the figures of one machine](one-machine-figures.md#waves-at-4096-processes).

`experiments/schedules` runs any job at any wave length, 1 included.

## What it costs

- A wave covers up to an eighth of the slots, so up to about 6% of sends travel twice, and each sender keeps its step.
- A safe point comes after each wave and not after each layer, and `rounds` counts waves.
- A wave cannot be split when P changes.
- A wave of shifts is an open round. `xor` therefore uses waves only while that is a single hop, up to 16 processes.

## A wrong guess

Waves were expected to win on the large jobs at 16 processes too. They did not: those are bound by memory, not by
messages. See [memory-bound-replay.md](memory-bound-replay.md).
