# Open rounds: NBX or the grid

## The problem

In an open round no rank knows who will send to it. NBX sends straight to each owner, waits for acknowledgements, and
ends with a non-blocking barrier. An entry makes one hop, but a rank links to everyone in the end. The grid relays
through a few neighbours, and so trades hops for messages and links. Its radix sets that trade.

## Method

`experiments/nbx` is NBX over TCP, with links dialled on demand, a dissemination barrier, combining at the sender, and
replays that need neither acknowledgements nor the barrier. It drives the library's grid with the same rounds, and
`experiments/nbx/run.py -n P` insists that all routers reach the same checksum. Even traffic goes to any key. Uneven
traffic goes to hot keys, from ranks that send a sixteenth to all of the records. At P = 4,096, a rank of `uniform-90m`
has 44 records in a layer and about 2,800 in a wave.

All ranks ran on one virtual machine with 32 cores, over loopback. **It was heavily loaded**: the load average was 100
to 270 for P = 16 and 64 (medians of 3 runs, of 200 and 60 rounds), and about 2,000 for P = 512 (single runs of 16
rounds). Counts are exact, but times within a factor of two of each other prove little. A run at P = 2,048 did not finish
in the 70 s that it was given, so there is no figure for it.

## Results

Milliseconds a round, to build and to replay, with the links already open. Radix 8 and 16 are the same grid at P = 512,
as are 4 and 8 at P = 16, and 8 to 32 at P = 64, so those columns show the noise.

| P | traffic | records | NBX | radix 2 | 4 | 8 | 16 | 32 |
| --: | --- | --: | --: | --: | --: | --: | --: | --: |
| 16 | even | 44 | 0.457 / 0.198 | 0.0595 / 0.0504 | 0.081 / 0.0694 | 0.0786 / 0.0692 | 0.173 / 0.148 |  |
| 16 | uneven | 44 | 0.311 / 0.117 | 0.0673 / 0.0533 | 0.0881 / 0.0778 | 0.0836 / 0.0707 | 0.193 / 0.116 |  |
| 16 | even | 2800 | 1.44 / 0.503 | 0.59 / 0.47 | 1.14 / 0.672 | 0.896 / 0.594 | 0.731 / 0.734 |  |
| 16 | uneven | 2800 | 3.4 / 0.653 | 1.33 / 0.818 | 1.66 / 0.747 | 0.989 / 0.658 | 1.24 / 1.3 |  |
| 64 | even | 44 | 16.8 / 7.05 | 2.64 / 2.68 | 2.86 / 3.28 | 3.61 / 2.84 | 2.7 / 2.57 | 2.46 / 2.51 |
| 64 | uneven | 44 | 4.56 / 1.97 | 1.1 / 0.85 | 1.35 / 1.12 | 1.79 / 1.37 | 1.9 / 1.48 | 1.81 / 1.38 |
| 64 | even | 2800 | 16.2 / 8.24 | 1.68 / 1.44 | 1.89 / 1.66 | 2.71 / 2.42 | 3.42 / 4.19 | 4.11 / 3.37 |
| 64 | uneven | 2800 | 11.5 / 5.45 | 1.69 / 1.16 | 1.67 / 1.29 | 2.39 / 1.66 | 2.43 / 2.12 | 2.12 / 2.44 |
| 512 | even | 44 | 128 / 49.5 | 17.6 / 16.5 | 18 / 19.4 | 21.6 / 18.3 | 25.1 / 22.2 | 31.9 / 31.5 |
| 512 | uneven | 44 | 62.7 / 24.3 | 26.7 / 22.9 | 35.9 / 29.2 | 63.5 / 54.4 | 65.9 / 38.7 | 92.4 / 51.8 |
| 512 | even | 2800 | 700 / 316 | 22.7 / 18.3 | 39.3 / 30.6 | 34.7 / 32.9 | 32.8 / 28.5 | 47.7 / 47.2 |
| 512 | uneven | 2800 | 966 / 610 | 54.4 / 43 | 47.8 / 32 | 48.8 / 35.4 | 68.9 / 50.3 | 65.8 / 53.8 |

Messages that a rank sends in a round, to build and to replay:

| P | traffic | records | NBX | radix 2 | 4 | 8 | 16 | 32 |
| --: | --- | --: | --: | --: | --: | --: | --: | --: |
| 16 | even | 44 | 32.3 / 14.1 | 4 / 4 | 6 / 6 | 6 / 6 | 15 / 14.1 |  |
| 16 | uneven | 44 | 19.4 / 7.69 | 4 / 3.88 | 6 / 5.29 | 6 / 5.29 | 15 / 7.69 |  |
| 16 | even | 2800 | 34 / 15 | 4 / 4 | 6 / 6 | 6 / 6 | 15 / 15 |  |
| 16 | uneven | 2800 | 34 / 15 | 4 / 4 | 6 / 6 | 6 / 6 | 15 / 15 |  |
| 64 | even | 44 | 69 / 31.5 | 6 / 6 | 9 / 9 | 14 / 14 | 14 / 14 | 14 / 14 |
| 64 | uneven | 44 | 30.9 / 12.5 | 6 / 5.88 | 9 / 8.16 | 14 / 10.4 | 14 / 10.4 | 14 / 10.4 |
| 64 | even | 2800 | 132 / 63 | 6 / 6 | 9 / 9 | 14 / 14 | 14 / 14 | 14 / 14 |
| 64 | uneven | 2800 | 129 / 61.5 | 6 / 6 | 9 / 9 | 14 / 14 | 14 / 14 | 14 / 14 |
| 512 | even | 44 | 93.3 / 42.1 | 9 / 9 | 13 / 13 | 21 / 20.9 | 21 / 20.9 | 46 / 37.4 |
| 512 | uneven | 44 | 39.2 / 15.1 | 9 / 8.89 | 13 / 12 | 21 / 15.9 | 21 / 15.9 | 46 / 18.7 |
| 512 | even | 2800 | 1,027 / 509 | 9 / 9 | 13 / 13 | 21 / 21 | 21 / 21 | 46 / 46 |
| 512 | uneven | 2800 | 652 / 321 | 9 / 9 | 13 / 13 | 21 / 21 | 21 / 21 | 46 / 45.9 |

Memory at P = 512, on even traffic of 2,800 records. The kernel's share is the growth of the machine's slab memory,
divided by P, so other programs add noise to it.

| router | sockets of the worst rank | its peak, MiB | kernel, MiB a rank |
| --- | --: | --: | --: |
| NBX | 1,022 | 4.04 | 8.81 |
| radix 2 | 9 | 3.13 | 0.00 |
| radix 4 | 13 | 3.09 | 0.06 |
| radix 8 | 21 | 3.13 | 0.07 |
| radix 16 | 21 | 3.13 | 0.06 |
| radix 32 | 46 | 3.09 | 0.16 |

Two things here are harder on NBX than they need be. Ranks that dial each other at once keep both sockets, which doubles
its links. And it keeps its layers unpacked, which is most of the difference in the peak. With half the sockets it
would still cost the kernel 4 MiB a rank at 512, and that doubles with P.

## The choice

The grid. NBX's memory rises with P, which alone rules it out. It also sends up to 49 times the messages of the radix-16
grid, and was 10 times slower or more to replay waves at P = 512. It kept up only where one hop has few partners: at P = 16, and
on the sparsest uneven traffic.

The guess was that fewer hops would pay for more messages once a round holds thousands of records. Over TCP they did
not: radix 2 was the fastest or close to it in every row, and radix 32 never gained anything. Small rounds at P = 16 were two
to three times faster at radix 2 than at 16.

Not measured: shared memory, where a message is cheap and a hop's copying is not; rounds of tens of thousands of records;
and real networks, where every hop adds a latency. All three favour a larger radix.

The default first became 16 up to 256 processes and 8 beyond. What decided it was memory, not time: at radix 16 the owner of
`zipf-90m`'s hottest keys hears of each from 16 ranks in every layer, and peaked at 5.70 MiB at P = 4,096, over the
ceiling of 5.3. At radix 8 it peaked at 5.19, and `uniform-90m` went from 4.21 to 4.31.

Radix 4 was then tried on the whole jobs, with one evaluation. Single runs on one busy machine, radix 8 first and 4 second:

| job | P | worst rank, MiB | messages | build, s | evaluation, s |
| --- | --: | --- | --- | --- | --- |
| `zipf-90m` | 512 | 14.65, 13.87 | 5,437, 3,406 | 5.0, 6.4 | 5.5, 4.4 |
| `zipf-90m` | 1,024 | 8.93, 8.92 | 5,164, 3,902 | 9.5, 10.8 | 6.3, 6.6 |
| `zipf-90m` | 2,048 | 6.21, 5.86 | 6,160, 4,143 | 10.9, 11.2 | 8.6, 8.8 |
| `zipf-90m` | 4,096 | 4.98, 4.65 | 7,167, 4,654 | 18.5, 16.8 | 16.6, 14.5 |
| `uniform-90m` | 512 | 13.66, 13.77 | 5,432, 3,393 | 4.9, 5.4 | 4.0, 5.1 |
| `uniform-90m` | 1,024 | 8.20, 8.19 | 5,159, 3,893 | 8.0, 8.0 | 7.4, 5.7 |

The times are level and the rest is better, so open rounds beyond 256 processes use 4. That is 6 hops in place of 4 at
4,096, and on a real network each is a latency; `set_radix` is there for that. Shifts without a direct link keep radix 8,
since they send one message a hop however many lanes it has.
