# What steps, errors and checksums cost together

Each was first timed on a machine that was far too busy to show a tenth. This is `30f970d` against `dd9a1a2`, three runs each in turn, with release builds and default options, on a virtual machine of 32 cores that ran nothing else.
Errors were on. The first value of each bundled job had the same bits. Times are in seconds.

| | `30f970d` | `dd9a1a2` |
| --- | --- | --- |
| `ising-91m`, P = 16: build | 23.0, 16.5, 17.1 | 15.8, 16.3, 16.8 |
| its first evaluation | 1.00, 1.03, 1.18 | 1.10, 0.95, 1.14 |
| P = 512 on 32 machines: build | 16.9, 18.9, 17.1 | 17.3, 16.4, 18.9 |
| its first evaluation | 1.96, 2.02, 1.80 | 1.94, 1.80, 2.16 |
| its worst rank, MiB | 10.91 | 10.99 |
| `ising-10m`, P = 16 on 4 machines: first evaluation | 0.18, 0.31, 0.15 | 0.18, 0.17, 0.19 |
| `zipf-9m`, likewise | 0.34, 1.08, 0.31 | 0.35, 0.32, 0.32 |
| `heat`, P = 4, the median of seven in each run | 1.64, 2.05, 1.53 | 1.93, 1.57, 1.75 |
| `collatz` | 0.123, 0.133, 0.109 | 0.128, 0.114, 0.128 |
| `pagerank 500000 40` | 0.50, 0.52, 0.41 | 0.54, 0.39, 0.48 |
| `window 1500` | 0.18, 0.21, 0.19 | 0.23, 0.17, 0.19 |
| `walks.cpp 1000000 200 10` | 0.77, 0.89, 0.80 | 0.91, 0.66, 0.79 |
| `heat.cpp` | 0.14, 0.17, 0.15 | 0.17, 0.15, 0.15 |
| `diffusion.py` | 0.44, 0.44, 0.47 | 0.44, 0.38, 0.43 |

All ranges of times overlap. By the medians, the worst example is `heat`, at 7% more. A Rust step took 180 to 327 ns.

On four cores with less else to do than before, we ran `benchmarks/errors.py costs` once at seed 48113, for its first seven shapes, of 31 thousand to 232 million terms. Errors took 7 to 21 ms an evaluation, but for 51 ms beside one of 1.8 s.
The worst rank grew by 8% at most. On `wide-small`, the slowest shape under load, the worst of three runs took 30.4 ms beside an evaluation of 41.3, and 5.5 MiB for 5.3.
