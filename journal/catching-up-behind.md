# Catching up and checking behind the job

At `6feeafd2`, an attempt did two long things before its ranks started: it read every byte of both copies, and it fetched whatever a machine lacked.
Both now run beside the ranks. [The protocol's page](../crates/protocol/DESIGN.md#catching-up) has the rules. This one has the choices and the figures.

All times are from test builds on four cores of a busy machine, with each host in a network namespace. No answer was wrong in any run.

## Catching up

| design | verdict |
| --- | --- |
| A *learner*: the machine gets a snapshot and every later cut, and writes an index of the running attempt. | Not built. It replaces the index of a folder that has made no promise, and that may hold the only copy of something. A member that needs new copies would have ranks that vote beside ranks that do not. |
| Blocks known by a hash of their content. | Not built. Each machine cuts a stream into other blocks, so both sides would read and hash everything in the gap. It would let an old folder keep its plan, which is the one thing that the chosen design cannot. |
| **A cache of blocks, known by where they lie on their source.** | Built. No rule of voting changes, and no stored format. A bug in what is cached costs time: each block keeps its source's checksum, and is read again before any vote rests on it. |

The fetch itself became the one that local saves already used: a cut that keeps what the other side has, and appends the rest. With an empty stock, it sends what it did before.

Five hosts served points of `ising-10m` at P = 10 without a pause, with `"errors": false`. A calm answer took 0.5 to 1.1 s. These are the longest times between two answers, in seconds:

| case | `6feeafd2` | returns copy ahead | and the check runs behind, and drains copy ahead |
| --- | --- | --- | --- |
| a host returns empty, at 100 Mbit/s | 8.5, 8.5, 16.4 | 1.6, 1.2, 1.3 | 0.9, 2.1, 2.0 |
| of that, from the leader's decision to the resumption | 7.8, 7.9, 14.6 | 0.27, 0.29, 0.23 | 0.14, 0.26, 0.23 |
| it returns over a link with no limit | 1.8 | 1.5 | 1.0 |
| a host is drained, and two others receive 100 Mbit/s | 10.0 | 10.2 | 2.2 |
| a host is replaced at once, at 20 Mbit/s | 36.0 | 6.4 | 7.1 |
| a small job's host returns at 1 Mbit/s, with 5 MiB | 44.3 | | 0.6 |

The columns ran one after the other, not in turns, and rows with one figure ran once. The drain as a whole took 12.1 s in place of 9.8.

### What failed on the way

- **Committing as soon as the host had caught up.** The job was then in the middle of an evaluation, whose cut had about 2 MB beside a plan of 5. At 4 Mbit/s the host was thrown out again in three runs of three, after a gap of 4.4 to 4.8 s.
  Moving at the commit of an answer left 0.3 to 0.5 s. A job that takes no requests still gets a forced cut.
- **Judging by the last pass alone.** Between two cuts any pass is quick. So a pass that crawls through new bytes now counts against the host for two intervals.
- **Two clocks.** The leader noted at its beats who was behind, and decided on the move at any step. It then committed for a host and left it out in the same breath. The simulation passed, since its test did not count attempts. It does now.
- **Keeping that list only in the leader.** A first host that restarts takes the lead without having heard the last directive. So each report says whether its machine is behind.
- **Copying ahead for every drain.** For a tiny job it only put off the drain, and the simulated one then missed a test's deadline. It is skipped while no member stores 1 MiB for each of its threads.

### A host that is replaced at once

It arrives before any take-over, so there is no running job to catch up behind. Leaving it out at once would cost a take-over and a second restart, and on sound links the take-over sends as much as its own fetch.
So it joins, and is left out only if it alone holds up the start for 4 s at under 5 MB/s. That is what a dead host costs. A comparison with the speed of the job's own copies was dropped, since a job that serves points copies too little to know it.

### What is left

- A host copies all of its ranks again, though its old folder may have most of the bytes. That delays only its own return.
- The stock is lost if the attempt that takes it in fails before its seal, or if the agent restarts.
- A take-over, a move away from a slow host and a launch still copy while the job waits. So does a member that gets its ranks back after standing aside.
- If all links are under 5 MB/s and the job rewrites more than a second's worth between two passes, a host does not return until the job needs it.

## Checking behind a restart

Four launchers served `ising-10m` at P = 16, with 0.1 GB each. A rank was killed, with the files in the page cache or not. Each side ran twice, in turns, with three kills of each kind.

| seconds | check first | check behind |
| --- | --- | --- |
| to the resumption, cold | 0.28 to 0.38 | 0.11 to 0.17 |
| to the resumption, warm | 0.13 to 0.30 | 0.16 to 0.25 |
| to the next answer, cold: median, worst | 1.35, 2.34 | 1.26, 2.01 |
| the same, warm | 1.15, 1.26 | 1.27, 1.75 |

So a cold restart now resumes as quickly as a warm one, but **at this size the next answer comes no sooner, within the noise.** Its commit waits for the check, and the ranks must read their own half anyway.
The most that it can gain is the shorter of the check and an evaluation. The check of `ising-91m` took 1.8 to 4.0 s cold, and its evaluation 7. That job was not measured again, for lack of disk.

- **Shedding needs every machine's check, not only its own.** A machine that gives up a rank relies on the two that keep it. The simulation loses data if it sheds early. Waiting would put the check back into each return, so a roomy disk keeps its surplus until the next commit.
- **An idle job counted as carried,** which lets a drained host go. It now has to be checked too.
- **A rank can meet the damage first.** A failed read of the agent's then stands for a failed check. A rank's own failure waits for its machine's check, or damage that the other copy would mend could end the job.
