# A healed cut stalled the job for as long again

**Found by** a model that wrote none of the code, running the main job under faults.

**How it showed.** After a cut of the first host had healed, answers stayed away for up to as long as it had lasted.

**Cause.** TCP waits twice as long before each resend. The agents' own links avoid that by calling anew at each beat. Links between routers, for copies and for points carry a stream, and cannot be replaced within an attempt.

**Fix.** Every connection of an agent has `TCP_RTO_MAX_MS` at 1 s, the least that Linux takes. The kernel gives up after 15 resends, which would then be 15 s. So `TCP_USER_TIMEOUT` restores the usual 925 s.

Linux before 6.15 lacks that option. There the padded calls already show when a cut heals. If it has lasted 3 s, and a connection is still silent two beats later, the attempt ends, and the next has new connections. That uses one restart.

These are the seconds from the healing to the next answer, in single runs on five hosts of a busy machine. The old kernel was a seccomp filter that refuses the option.

| cut, s | before | after | after, on an old kernel |
| --: | --: | --: | --: |
| 10 | 8.6 | 1.4 | 1.4 |
| 14 | 4.8 | 1.5 | 1.4 |
| 27 | 26.7 | 0.8 | 1.1 |

Cuts one way, of all hosts, and of a first host that only read the points took 0.8 to 1.6 s on both.

**Cost.** On an old kernel the job goes back to its last commit. A connection whose reader takes nothing for 925 s now breaks, which costs a restart. A connection with a full window breaks after a cut of about 15 s, since the kernel counts its probes whatever the options say. Neither was run.

**Options that were not built.**

- *`TCP_THIN_LINEAR_TIMEOUTS`* holds for six resends, and only with under four packets in flight.
- *An endless `TCP_USER_TIMEOUT`.* A closed socket would then resend to a dead host every second for ever.
- *Replacing a socket within an attempt.* The sender would have to keep every byte until the other router confirms it, which is memory for each link.
- *A restart on every kernel.* It loses work that a resend does not.

**Tests.** `connections_resend_every_second_through_a_long_cut_and_outlast_it` and `a_kernel_that_cannot_do_that_gets_new_connections_once_the_cut_has_healed`. Both failed without the fix.
