# Starting thousands of ranks on one machine

## The problem

A job of ten terms must start and finish within 10 s at P = 4,096. It took 9 to 15 s, nearly all before the first round.
A profile put 16 s of CPU in the threads that start ranks and in their children before `exec`, and more just after:

| cost | CPU |
| --- | --: |
| closing the copies of the agent's descriptors, three a rank | 6.5 s |
| copying the agent's page tables, and tearing them down | 4.8 s |
| faults on pages that a fork had made read-only | 2 s |
| joining the lifeline, whose list of listeners the kernel walks | 1.2 s |

The guess had been the copying of the descriptor table. Closing the copies cost several times as much.

## Options

| design | verdict |
| --- | --- |
| `posix_spawn` | Spares the page tables, but copies every descriptor, and cannot tie a child to the lifeline. |
| Helper processes with small tables | The ranks become their children, so exit statuses and pipes need a protocol, and each helper is one more process that can die. |
| Threads that unshare their tables | Any handle that such a thread drops or wakes would name the wrong file. |
| `clone` with shared memory and descriptors, then `close_range` with `CLOSE_RANGE_UNSHARE` | Chosen, and the only one built. The kernel copies only the descriptors below the range. |

That needs a rank's pipes at low numbers, so each starting thread keeps three descriptors from before the first rank,
and puts each new pipe there. A start is then mostly a wait for the child to get a core, so there are up to 16 threads.

## Result

`three-qubits.json`, single runs on 32 cores that were busy with other jobs:

| launch | to the first round | in all | user CPU | system CPU |
| --- | --: | --: | --: | --: |
| P = 4,096, with `fork` | 11.4 s | 13.5 s | 7.9 s | 26.1 s |
| P = 4,096 | 1.8 s | 4.7 s | 8.9 s | 5.4 s |
| P = 16,384, `--machines 4` | 4.0 s | 11.4 s | 37.8 s | 30.1 s |
| P = 4,096, `--machines 1000`, under a profiler | 8.0 s | 13.7 s | 27.0 s | 53.0 s |

The parent wakes just before the child's memory becomes its own, so the agent now reads a rank's size only once it has
joined. One run had shown 4.4 MiB for ranks that never passed 2.6.

## Small jobs

Jobs of a few milliseconds are charged with their start. A trace of every system call, from launch to exit at P = 16, showed
no sleep and no polling interval, only small serial steps. (Tracing by process made each `clone` take over a millisecond,
and pointed at the wrong thing; tracing by core did not.)

| step | change |
| --- | --- |
| Threads that drain ranks: 0.17 ms each to start, and 16 of them took 3 ms to end | One at first. A rank that proves busy is handed to another. |
| Free memory was read twice from every cgroup above the process, 1 ms | A group without a limit is skipped, and a file takes one read. |
| The sync of the new folder's name, 1 ms | It runs while the ranks start. |

Medians of 40 launches of a synthetic job of 1,000 terms, in turn, on 16 cores:

| | reported build, ms | launch to exit, ms |
| --- | --: | --: |
| with commits | 13.3 to 10.8 | 24.1 to 20.0 |
| `--no-commit` | 10.3 to 8.3 | 16.9 to 13.4 |

The larger loss came after the start. Ranks woken by one thread shared cores, and polled there. Moving each to its own core
once took `xor-100k` from 42.7 to 24.6 ms. The same is done after a large image.

What remains is about 3 ms to start 16 processes, 2 ms to open their links, and 3 ms for the five syncs of the promise, the
record and the index. Making the promise while the ranks start would save half of the last. It was not done, because a
mistyped program would then leave a ledger that refuses the corrected command.

## Left open

- The lifeline is still quadratic. Several lines would cure that, but ranks would no longer die in one stroke, and the
  later ones would complain of the earlier.
- With the cores overloaded, the last two runs printed `waiting` lines for machines that were only slow. Neither restarted.
