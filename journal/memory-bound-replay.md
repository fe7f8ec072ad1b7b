# Replays that are bound by memory

## The problem

Waves cut the messages of `synthetic` and did little for the 90-million-term jobs at 16 processes. There a rank has
45 MB of values, and each contribution lands on a random one. That took 13.7 ns with 16 processes running and 4.1 ns
alone, so the cost is the machine's memory bandwidth: 128 bytes move for each 8-byte value. Sorting one wave's targets
does not help until a wave covers an eighth of the slots, and these cover under a hundredth.

## The design

A contribution is needed only when its slot is next read, which is hundreds of layers later. So it joins a log for its
range of slots, and the log is applied when a wave is about to read that range. Backward is the transpose: after a range
changes, its log is filled with the replies that earlier waves will send.

- **The logs hold values alone.** The wave that brings a contribution stores its range, and the wave that applies it
  stores its slot. Together these take about the bits that the slot took before. Logging slots at run time would serve
  the forward pass only, since the backward pass needs them before it reaches the waves that they came in.
- **Logs are stacks of 128-value chunks in one pool**, so no place in it is stored, and a freed chunk is reused while
  it is still in the cache. The backward pass pops, and so walks a wave's targets from last to first.
- **The pool is bounded.** A range that nobody reads would log without end, so the fullest logs are applied early.
  Nothing waits for those, so that work runs while the wave's frames are on their way.
- **Each rank decides alone**, from the slots that it reads and writes. No message is added.

## Measurements

16 processes on an otherwise idle 32-core EPYC virtual machine, shared memory, `--no-commit`. The 90m jobs were cut to
1,200 layers. Seconds are medians of three runs, for the build and for the second evaluation. Runs of one program
differ by up to 20%, so only the larger steps mean anything.

| job | before | other changes, no logs | with logs | peak MiB, without and with logs |
| --- | --- | --- | --- | --- |
| `uniform`, 90m | 1.77 / 1.09 | 1.60 / 0.97 | 1.84 / 0.84 | 136, 154 |
| `xor`, 90m | 1.24 / 0.79 | 1.04 / 0.67 | 1.05 / 0.55 | 123, 135 |
| `zipf`, 90m | 1.65 / 0.69 | not run | 1.84 / 0.67 | 134, 147 |
| `uniform-9m` | 0.63 / 0.41 | 0.59 / 0.32 | | |
| `zipf-9m` | 0.63 / 0.26 | 0.58 / 0.22 | | |
| `xor-9m` | 0.36 / 0.22 | 0.34 / 0.17 | | |

The other changes were measured together, not one by one:

- A move reuses the buffer that it has just emptied, so two are in the cache in place of three.
- A long list stores its length in bytes, so finding the next one no longer walks a cold record.
- Full blocks unpack with AVX2, and 64 entries for one lane are dealt with one copy.
- Combining has no branch on whether a record is a repeat.
- Waves of one hop shrank from 56,000 sends to 24,000 unless the rank is large. At 9m that blocks 2% of the sends in
  place of 5%.
- Heavy `xor` layers travel one by one. In a wave, one layer's sends overran the quota for their single partner, which
  split the wave into several passes.

The runs with logs also had a sparser index (8 keys a line in place of 11), whose gain alone was within the noise.

## Against MPI

The whole jobs, in turn with the MPI peer in its sparse mode on the same idle machine, with the settings that were kept.
Medians of three, for the build (loading included on both sides) and the second evaluation. Our answers matched.

| job | links | hashferry | MPI | ratio | target |
| --- | --- | --- | --- | --- | --- |
| `uniform-90m` | TCP | 4.87 / 2.90 | 8.48 / 4.70 | 1.7 / 1.6 | 2, missed |
| `zipf-90m` | TCP | 4.83 / 2.54 | 8.09 / 3.70 | 1.7 / 1.5 | 2, missed |
| `xor-90m` | shared memory | 2.67 / 1.82 | 3.79 / 1.95 | 1.4 / 1.1 | 1, met; the evaluations' ranges overlap |
| `xor-9m` | shared memory | 0.33 / 0.158 | 0.34 / 0.137 | 1.0 / 0.9 | 1, missed by the evaluation |

## What lost

Each of these is a setting of the product's own code, so none has a copy under `experiments/`.

| option | evaluation, seconds | verdict |
| --- | --- | --- |
| logs for `zipf` | 0.67, against 0.69 before any change | off: hot slots stay in the cache, and the build pays |
| logs at 4.5 MB of values a rank (`uniform-9m`) | 0.343, against 0.347 without | they start at 2^20 slots |
| at most 256 logs in place of 1,024 | 0.89, against 0.84 | no gain |
| an entry for every eighth slot in place of every fourth | 0.91, against 0.84, for 7 MiB less | kept at a quarter |
| `xor-9m` in waves of 8,000 sends | 0.174, against 0.166 | no gain |
| leaving the unpacking loop to the compiler | 6% of a profile, against 1 to 2% | it vectorised across rows; now intrinsics |

## Wrong guesses

On paper the logs halve the bytes that move, and they were expected to take a third off an evaluation. They take a
seventh. Pushing and popping touch hundreds of cache lines in turn, and in a profile on a busy machine they cost about as
much as applying the logs does. The build does the same work once with slots, so for `uniform` the logs pay only from
the second evaluation on.

## A second attempt

The waiting was the first suspect, and a wave of slack between ranks the intended cure. Counting it for each rank ended
that: the ranks of one run waited for 6, 6, 6, 7, 15, 16 ... 30% of their time. The same few are the slowest throughout,
since virtual cores differ, and they hardly wait. Only less work makes them faster.

A small C program gave the bounds of the machine (EPYC family 26, 16 threads). It streams 148 GB/s when reading and 87 GB/s
when updating in place. A push onto one of 687 logs takes 2.1 ns. Applying a log takes 3.8 ns an entry if each entry's
line is fetched, and 2.5 ns if the next bucket is fetched in order meanwhile. Write-combining buffers with non-temporal
stores made the push slower, at 3.1 ns.

Whole runs varied by a third from one minute to the next, on an idle virtual machine too, as its neighbours used the
memory bus. So most changes were judged by their share of a profile.

| change | effect | kept |
| --- | --- | --- |
| fetch the next log's bucket in order | as above in isolation; lost in the noise of a whole run | until the third attempt |
| fill runs of slots with vector code, and leave absent tags alone | unpacking of runs from 3.3% of an evaluation to 1.5% | yes |
| deal each block into lanes as it is gathered, and collect likewise | one pass over a wave's values less; dealing stays near 2 ns an entry, since a lane's cursor is a chain through memory | yes |
| mark a wave's sources 64 at a time when looking for conflicts | from 4.8% of a build to 2.1% | yes |
| check the quota with vector counts | the round's own code from 3.1% to 1.6% | yes |
| one pass with linear probing to combine, and a table for each step | from 21% of `zipf`'s build to 14% | yes |
| the same without branches, with retries from a list or a bit mask | slower, and no faster | no |
| look keys up with a rolling prefetch, and settle doubts together | 16.4% to 14.9%: a miss costs 14 ns whatever the order | yes |
| waves of 7, 11 and 16 layers in place of 4 (`uniform`, 2,000 layers) | fastest evaluation 1.20, 1.26 and 1.38 s against 1.10: the kernel's share halves, but the buffers leave the cache | no |
| the same for `zipf` | 0.98, 0.89 and 1.20 s against 1.03, for 7 MiB more at 11 | no |
| logs twice as deep; 512 or 2,048 logs at most | no gain that repeated | no |
| logs for `zipf`, again | 1.15 s against 0.89 | no |
| non-temporal prefetches for records and keys | 1.38 s against 1.37 | no |

The slow dealing looked like a processor with speculative store bypass turned off. It was not: a plain scatter takes
0.3 ns, dealing to 16 even lanes 0.65 ns, and 1.1 ns when half of the entries share a lane.

## A third attempt

This one went after the processor's share, since the memory's would not move. A C loop on family 26, held to AVX2, gave
the bounds in ns an entry:

| loop | ns |
| --- | --: |
| a weight's two mixes, scalar | 2.23 |
| the same in one vector loop | 1.92 |
| the same with a loop for each mix | 1.32 |
| dealing to even lanes | 0.72 |
| dealing when half of the entries share a lane | 1.47 |
| writing to stored places | 0.30 |

These were kept:

- Equal records are found in two sweeps that neither probe nor branch: 12.9 ns a record became about 9.5.
- Counting the entries that stay in the process took 6 ns a record, and was rewritten.
- Merged entries are dealt apart from the rest, lanes and the next block's values are fetched ahead, and digits are stored four to a number.
- Each mix of a draw has a loop of its own.

Old against new on one idle machine of family 25, as medians of three for the build and the last evaluation. The old
program's runs of a group of jobs came just before the new one's, so drift is in the differences too.

| job | `75beef9` | `287bd74` | against MPI, now |
| --- | --- | --- | --- |
| `uniform-90m`, TCP | 4.96 / 3.26 | 4.15 / 2.88 | 1.84 / 1.72 |
| `zipf-90m`, TCP | 4.25 / 2.72 | 3.61 / 2.23 | 1.80 / 1.67 |
| `zipf-90m`, shared memory | 3.06 / 2.00 | 3.38 / 1.83 | 1.71 / 1.23 |
| `xor-9m`, shared memory | 0.281 / 0.156 | 0.253 / 0.127 | 1.30 / 1.04 |
| `hot-keys-large`, 16 processes | 1.08 / 0.714 | 0.865 / 0.455 | 1.79 / 1.10 |
| `huge-layers-large`, 12 processes | 1.06 / 0.930 | 1.07 / 0.985 | 2.00 / 1.55 |
| `almost-idle-large`, 12 processes | 0.184 / 0.0165 | 0.223 / 0.0165 | 4.48 / 5.99 |

The settings were swept again on that kind of machine, with 1,600 layers, and none gained:

| option | evaluation, seconds |
| --- | --- |
| 256 or 512 logs | 1.15 and 1.06, against 1.04 |
| not fetching the next log's bucket in order | 1.02 against 1.04, so that code was removed |
| waves of 2, 3 or 6 layers | 1.20, 1.10 and 1.21 |
| logs for `zipf`, a third time | 0.81 against 0.85, within the noise |
| deeper logs, `zipf`'s waves of 3 to 14, passes of 16,000 to 256,000, rings four times as large, logs for `xor-9m` | flat |
| prefetching a ring's lines for writing | 13.9 ms against 15.1 on a small job, within the noise |

A lookup in the index still takes 17 to 21 ns, and 57% of that is the stall at its prefetch. Logs on the sender's side,
combining across steps, stored permutations, keys stored already mixed and run-length tags were reckoned on paper and not
built. The last would have saved about 4%.

## What remains

Shares of `uniform`, 90m, over TCP, on an idle EPYC of family 25, with waves of 11 layers, before the third attempt:

| evaluation | % | build | % |
| --- | --: | --- | --: |
| applying logs to their slots | 21 | looking keys up | 23 |
| waiting for the slowest rank | 17 | waiting for the slowest rank | 17 |
| TCP, with its copies | 13 | TCP, with its copies | 12 |
| pushing and popping | 12 | loading, sorting and indexing | 11 |
| the workload's weights | 11 | the workload's destinations and hashes | 7 |
| dealing and collecting | 9 | copies | 6 |
| unpacking | 7 | finding conflicts | 5 |

No part is a quarter, and the largest are the memory's own time. The one design left on paper is to defer a build's
lookups as its contributions are deferred, which would stream the index. It needs slots that can be told from keys, which
`synthetic` has and few solvers do.

After the third attempt, one whole run of that job (the build and two evaluations, on an idle EPYC of family 26) had no
larger part either. The rest is in functions of about 3% or less each.

| part | % |
| --- | --: |
| polling and yielding, in wait for the slowest rank | 16 |
| clearing fresh pages, in the kernel | 12 |
| looking keys up | 9 |
| the waves' own loops, forward and backward | 7 |
| dealing and collecting | 5 |
| the kernel's copies for TCP | 4 |
