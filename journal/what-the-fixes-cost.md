# What the fixes to 0.3.0 cost the main job

Each bug's entry has its own cost. This is their sum on calm jobs: `29e6ea19` against `c2c600df`, release builds, on one host of 32 cores that ran nothing else. They ran in turn, three times each, with default commits and errors. Counts and first values had the same bits in all runs.

| `hashferry solve` | seconds, 0.3.0 | now | largest agent, MB, 0.3.0 | now |
| --- | --- | --- | --- | --- |
| `ising-91m -n 32` | 16.4, 11.5, 11.1 | 14.1, 11.4, 10.9 | 8.6, 9.1, 8.4 | 8.7, 9.4, 9.3 |
| the same with `--machines 8` | 17.1, 16.2, 18.4 | 19.2, 16.0, 16.4 | 8.3, 8.7, 8.7 | 9.2, 9.4, 9.6 |
| `ising-10m -n 16 --estimate` | 3.0, 2.4, 2.2 | 3.3, 2.4, 2.5 | 3.4, 3.6, 3.5 | 3.7, 3.7, 3.6 |

The first pair ran while the host waited for its CPUs. No time differs beyond the noise, and the worst rank has the same 117.6 MB.

**An agent of eight machines takes about 0.8 MB more,** in all three pairs. That is not traced. Its code has grown, and the new scrub reads a megabyte at a time. Agents are the largest processes from 1,024 ranks on, so this matters there, and it was not measured there.
