# What the bug fixes cost a job without faults

The [fixes](bugs/README.md) put a fence before each write to a folder, more checks into each commit, and a margin into the propagator's cut-off.
This holds `8d11a21` against `94b79f1`: release builds on an idle machine of 32 cores, three runs of each in turn, with
`hashferry example JOB | hashferry solve - -n 8 --json --dir NEW`. Times are medians, with their ranges.

| job | seconds before | seconds after | largest rank, MB | agent, MB |
| --- | --- | --- | --- | --- |
| `ising-10m` | 3.61 (3.52 to 3.72) | 3.65 (3.41 to 4.13) | 75.86 to 75.90 | 8.8 to 9.5 |
| `xor-9m` | 1.20 (1.18 to 1.91) | 1.28 (1.25 to 1.33) | 47.24 to 47.28 | 6.1 to 6.7 |
| `zipf-9m` | 1.75 (1.66 to 1.76) | 1.59 (1.53 to 1.70) | 59.11 to 59.17 | 6.1 to 6.7 |

No change in time stands out of the ranges. A rank has gained about 50 kB and an agent about 0.6 MB, and the bytes written are the same.
These jobs run on one machine and commit seldom, so they do not show the cost of the extra sync and round trip between hosts, or of the library's
checks of types in Python.

## With many ranks, on several machines

This holds `04b01cd` against `94b79f1` in the same way, with `--machines`, so the machines share 32 cores and talk over loopback. Other work took some of those cores' time.

| job | P, machines | build, s | first evaluation, s | worst rank, MB | median messages |
| --- | --- | --- | --- | --- | --- |
| `ising-91m`, before | 512, 32 | 21.5 (17.0 to 21.5) | 2.84 (2.15 to 2.92) | 11.7 | 538 |
| after | | 20.3 (18.5 to 21.1) | 2.46 (2.30 to 2.99) | 11.8 | 661 |
| `ising-10m`, before | 48, 12 | 2.09 (1.75 to 2.21) | 0.28 (0.19 to 0.30) | 14.91 | 531 |
| after | | 1.98 (1.98 to 2.16) | 0.34 (0.31 to 0.38) | 14.95 | 9,112 |
| `zipf-9m`, before | 128, 8 | 1.48 (1.09 to 1.64) | 1.44 (0.91 to 1.65) | 7.11 | 9,121 |
| after | | 1.35 (1.32 to 1.62) | 1.19 (1.18 to 1.55) | 7.18 | 9,121 |

Only the evaluation of `ising-10m` stands out of the ranges, by about a quarter. Its replays no longer wait for ranks that have no part in a layer, and send more messages for that.
A real network may make those dearer; none was measured.

## On an idle machine

This holds `6411d30` against `94b79f1` with the same commands, three runs of each in turn, on 32 cores that ran nothing else. The worst rank is the exact peak.
"Again" is the whole time of the same command on its finished folder.

| job | P, machines | build, s | first evaluation, s | worst rank, MB | again, s |
| --- | --- | --- | --- | --- | --- |
| `ising-91m`, before | 512, 32 | 17.4 (16.6 to 21.7) | 2.00 (1.81 to 2.36) | 11.32 | 0.57 |
| after | | 16.2 (16.0 to 18.4) | 1.86 (1.79 to 1.98) | 11.43 | 0.60 |
| `ising-10m`, before | 48, 12 | 1.76 (1.73 to 1.87) | 0.18 (0.18 to 0.19) | 14.91 | 0.13 |
| after | | 1.74 (1.74 to 1.76) | 0.25 (all three) | 14.99 | 0.16 |
| `zipf-9m`, before | 128, 8 | 1.09 (1.08 to 1.12) | 0.83 (0.83 to 0.90) | 7.10 | 0.08 |
| after | | 1.09 (1.07 to 1.11) | 0.83 (0.82 to 0.84) | 6.91 | 0.08 |

The evaluation of `ising-10m` at P = 48 takes two fifths longer, for the reason above. Its launch on a finished folder takes 30 ms longer. The other times are within each other's ranges.

## The last commit

This holds `f78e3eb` against `94b79f1` in the same way. The machine's cores were contended in every run, so the times tell less than those above.

| job | P, machines | build, s | first evaluation, s | worst rank, MB | again, s |
| --- | --- | --- | --- | --- | --- |
| `ising-91m`, before | 512, 32 | 21.2 (20.6 to 24.2) | 2.68 (2.33 to 3.21) | 11.32 | 0.88 (0.65 to 1.26) |
| after | | 20.9 (17.4 to 21.9) | 2.53 (2.51 to 2.57) | 11.43 | 0.96 (0.74 to 1.27) |
| `ising-10m`, before | 48, 12 | 2.10 (2.07 to 2.71) | 0.32 (0.26 to 0.39) | 14.92 | 0.17 (0.15 to 0.18) |
| after | | 2.16 (2.06 to 2.48) | 0.36 (0.28 to 0.47) | 15.00 | 0.18 (0.17 to 0.20) |
| `zipf-9m`, before | 128, 8 | 1.31 (1.22 to 1.78) | 0.92 (0.84 to 1.43) | 7.12 | 0.08 (0.07 to 0.09) |
| after | | 1.49 (1.22 to 2.18) | 1.37 (1.16 to 2.25) | 6.93 | 0.17 (0.13 to 0.21) |

Only the second launch of `zipf-9m` is outside the earlier range, by 90 ms in the median. Its evaluation's median is half as long again, but the ranges overlap. An earlier comparison, of `c0f2dd4`, had one
quiet run of each: that evaluation took 0.83 and 0.86 s, and that of `ising-10m` 0.18 and 0.25 s.

Through eight kills of ranks, agents and the whole job, `ising-91m` at P = 512 on 32 machines gave the bits of an undisturbed run, within 2e-14 of the known answer.

## Against 396046d6

This holds `34c4a874` against that release with `benchmarks/release_cost.py`: release builds on 32 otherwise idle cores of a virtual AMD EPYC, three runs of each in turn. The job is `ising-91m`, served, with 16 ranks a machine.

| | `396046d6` | `34c4a874` |
| --- | --- | --- |
| build at P = 512, s | 23.6, 20.5, 20.5 | 21.1, 24.2, 22.4 |
| third gradient, s | 1.09, 2.43, 0.92 | 0.95, 0.98, 1.03 |
| build at P = 4,096, s | 63.0, 54.8, 52.7 | 58.4, 57.2, 52.4 |
| third gradient, s | 6.24, 2.86, 2.86 | 2.93, 6.61, 2.67 |
| a killed rank's restart and one gradient at 512, s | 1.97, 1.97, 1.85 | 3.30, 1.74, 1.75 |
| largest agent at 512, MiB | 30.8, 30.8, 30.7 | 23.4, 23.0, 22.8 |
| at 4,096 | 19.0, 19.9, 17.9 | 12.5, 12.8, 12.4 |
| worst rank at 512, MiB | 8.83, 8.82, 8.83 | 8.94, 8.93, 8.92 |
| at 4,096 | 3.39, 3.14, 3.21 | 3.34, 3.21, 3.11 |
| a step in Rust, ns | 209, 188, 188 | 209, 204, 203 |
| in C | 207, 205, 221 | 260, 238, 256 |
| in C++ | 210, 208, 214 | 239, 235, 237 |
| in Python | 1,070, 1,060, 1,080 | 1,100, 1,140, 1,110 |

The job's times overlap. A step costs 15 to 50 ns more, and the largest process is a quarter to a third smaller.
