# Tests made strict again

## The problem

Between 0.1.0 and `752b25e`, several tests changed in the same commit as the code that they would have failed. Each had a
reason, and a second reading upheld most. Together they hid a first build that saved nothing, and a prediction that had
drifted past its limit. This page covers `crates/` and `python/`.

A script listed every hunk of `0d72736..752b25e` that removes a line from a test, the modules within source files and
the simulator included. A model read all of them, about 2,400 lines. No Python test had been weakened.

## Restored or replaced

| commit | test | what had been given up | now | on `752b25e` |
| --- | --- | --- | --- | --- |
| `1deacce` | a prediction is close above the peak | 448 KiB over the limit of 1.5 | 1.5 again, and two more tests for waves of shifts and the large jobs | fails: 1.66, 1.65, 1.56 |
| `148454c` | the same | no limit where code is mapped in blocks | 1.6 there, as a skip that fails CI | |
| `148454c` | the code of a rank in C | twice the limit there, in silence | a skip that fails CI | |
| `5dc623f` | a stop in every pass | given a saved count, so a first build was never stopped | no count | fails |
| `5dc623f` | a job that cannot fit commits nothing | deleted | back, with the same job and budget. A refused job now keeps its folder, so a second test demands that it goes on from there with the same bits | the second fails |
| `5dc623f` | a count ends with its launcher | deleted with the process that counted | back, for the ranks that count under `plan` and `solve` | passes |
| `1080918` | a saved count | one byte too few was refused at one P of four | at each of the four, with that P's own count, within 1.5 times the peak | fails |
| `1080918` | evaluations add no memory | 8 points against 100, for 2 against 100 | 2 against 100 as well, within the smallest budget | passes |
| `1b2e3a2` | a signal to a rank changes nothing | SIGUSR1 for SIGTERM; the new test signalled one idle rank | SIGTERM to every rank, again and again through all passes, on two machines with no restart allowed | passes |
| `c2e30c4` | a count leaves the agent small | one rank for two | two ranks and a larger job | passes |
| `3e21b70` | larger jobs of few angles | 8 qubits and 140 gates, for 9 and 250. No journal said so | 9 and 250 | |
| `0a7654e` | the owner of a hot key | 14 MiB for 8 | 8 MiB, and exactly its router's two copies of a window: 12 or 13 | |
| `a6d0903` | the advised P | derived from the prediction under test | the prediction at 8 has a limit of its own | |
| `bd35270` | a machine without large packets | the message no longer had to name the hosts | it must name both | |
| `8df178d` | a commit for every round | another workload | the old one is held to the limit on bytes too | |
| `47cafc1` | a machine that only queues for a core | run with no restart left | also with restarts: silent at 1.5 s, and mentioned at 3 s | |

## Upheld

| commit | change | why |
| --- | --- | --- |
| `1deacce` | a job that grows suddenly has 7 MiB for 8 | The floor fell by 1 MiB, and the job must not fit. |
| `1b2e3a2` | an agent needs 512 descriptors for 448 | It is an exact figure, and the manual gives the new one. |
| `5dc623f`, `4a7adde` | the tests of pilots, of bounds from a job's fields, and of a count that is the same at every P | Those claims are no longer made. |
| `4a7adde` | 32 keys fill 32 ranks | Terms no longer have such a hash. `LinearHash::spreading` has the same test, and memory must fall on a small subspace. |
| `8df178d` | a resent frame breaks a cycle; a firewall is named | Ranks have no sockets. Dropped frames on a router's link are tested, and one port is now enough. |
| `c793ced` | lone layers "are built again" | Only the name changed. |
| `1080918`, `8483798`, `5191ccd`, `40b17e7` | larger jobs, or a point to serve | Each keeps the fault inside the work, and no assertion changed. |
| `6f343bd` | callbacks need not be called in a resumed job | The first run must still call them. |

## The prediction

At 1.5 the restored test failed on at least two of its 60 jobs, and `xor-90m` stood at 1.54 to 1.62. The guess was that the floor
had fallen and left nothing to be done. The parts of each plan, held against the measured routing bytes, showed four things
that were charged and could not happen.

| charged | in truth | by itself |
| --- | --- | --- |
| a digit of log P bits and a partner for nearly every entry of a wave of shifts | A wave has one partner for each of its layers if P is a power of two, and its digits are stored as runs. `Traffic::ShiftWaves` says so. It replaces a discount that `synthetic` gave itself. | `xor-90m`: 1.54, 1.56, 1.61, 1.62 to 1.39, 1.41, 1.45, 1.45 at P = 512 to 4,096 |
| a merged entry's place, and also its slot and value where it would have arrived | It is one or the other. | `hot 19 3 637764` at P = 9: 1.51 to 1.42 |
| all lanes of a hot key filled in every layer, up to its share of the mean layer | Sends fall on lanes at random, and light layers fill few. | with the row above, the worst `zipf` of 150 random jobs: 3.21 to 2.63 |
| a source and a copy at the sender for each arrival of a hot key | They only arrive. | with both rows above, the worst of 150 others: 2.35 to 1.80 |

A lower prediction could admit a job that then runs out. So those 300 random `xor` and `zipf` jobs, at P up to 140, ran with
exactly their prediction as their budget. None ran out, and the lowest ratio stayed at 1.06. `xor-90m` did the same at 512 and
4,096 with the right answer, at 1.39 and 1.49 times its peak without commits. The peaks in `benchmarks/memory.json` were not
taken again.

## What is still missed

- **Very sparse `zipf` layers.** Six of the 150 later jobs stay between 1.56 and 1.80, all with fewer than 10 sends a rank in a
  layer. The model puts the two hottest keys on one rank, with all of their lanes. Finding their true owners at each P
  might mend that, and was not tried.
- **Kernels before Linux 6.7.** With `userfaultfd` denied, one job of the 60 is predicted at 1.56, and a rank with next to no
  data is over the old limit of 3 MiB: 3,308 KiB in a release build. [Splitting the mapping of the code](rank-code-floor.md#rejected)
  was tried again, and is in `experiments/split-code-mappings`. The table has a debug build on 3 shared cores, two runs each.

  | pieces | worst rank of `three-qubits`, KiB | system CPU to run it at P = 512, s |
  | --- | --: | --: |
  | none | 4,404 | 1.3 to 1.4 |
  | 32 KiB | 3,324 | 4.2 to 4.3 |
  | 16 KiB | 2,628 | 7.8 to 8.2 |
  | 8 KiB | 2,244 | 14.9 to 16.7 |

  Pieces of 16 KiB would meet the limit. They cost time and the kernel's own memory to lower a figure for pages that all ranks
  share, which is fitting the system to a test. So those kernels keep their looser limits, and CI fails on them.
- **SIGTERM before a rank joins** ends it, where 0.1.0 ignored it. An ignored signal is inherited, and a solver's pool of
  workers must be able to end them. The old test raised it only after joining.
