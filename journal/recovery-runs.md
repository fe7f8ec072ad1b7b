# Recovery: every run

The manual keeps [today's figures](../docs/recovery-figures.md). This has the runs behind them, with their aims and misses, and
the figures of 0.1.0, which were not taken again.

## Gaps between answers

`benchmarks/gaps.py` feeds `--points`, strikes a rank or a machine, and gives the longest gap between two answers, less one
evaluation. The aim is 3 s for a rank and 10 s for a machine. No answer was lost, repeated or changed in any run.

`benchmarks/gaps.py -n 8 -- --timeout 10s`: `ising-10m` with `--machines 4`, three times each, on 8 cores that were shared with
other work, at commit `a622ecc`. The timeout only shortens the wait before a machine gets its ranks back. Of 395 answers, the median took
0.93 s and the slowest 1% took 8.6 s.

| fault | another machine: median | longest | the leader: median | longest |
| --- | --: | --: | --: | --: |
| a rank is killed | 0.6 s | 1.9 s | | |
| destroyed | 5.6 s | 5.7 s | 4.9 s | 5.2 s |
| frozen | 4.7 s | 5.3 s | 5.3 s | 9.9 s |
| cut off | 4.6 s | 4.6 s | 4.8 s | 4.9 s |

`benchmarks/gaps.py --job ising-91m -n 512 --watch 285 -- --hosts ...`, with default options, on 32 separate virtual machines of
one core, whose network is tunnelled through that core. An evaluation took 6.4 s. Commit `ef13ef9`:

| fault | times | until it has resumed | gap less one evaluation: median | longest |
| --- | --: | --: | --: | --: |
| a rank is killed | 6 | 0.3 to 0.5 s | 5.3 s | 7.2 s |
| a machine is frozen | 5 | 7 to 9 s | 12.8 s | 15.2 s |
| the leader is frozen | 2 | 12 s | | |

**Both aims are missed there.** The evaluation that was under way is done again, which is up to 6.4 s of each gap. Ranks then need 0.5 s to
read their state, and a take-over spent 3 to 7 s on copying. The gaps are read from the log's commits. Two of the freezes
came too close together to have a gap each, and so did the leader's: it must first be another host than the one that reads the points.

The same at P = 4,096 on 256 such machines, once each, with evaluations of 6.9 s. At this commit, `a622ecc`, a take-over copies only the
ranks of the lost machine and its buddy. Each restart named the machine that was struck.

| fault | until it has resumed | gap less one evaluation |
| --- | --: | --: |
| a rank is killed | 0.6 s | 6.2 s, a **miss** |
| a machine is frozen | 5.8 s | 11.3 s, a **miss** |
| the leader is frozen | 5.6 s | 12.5 s, a **miss** |

While the host that reads the points is away, no answer can come. Frozen for 36 s, it cost 46 s, the slowest of that run's 19 answers.

On 32 machines, a longer run at commit `06a3c38` had evaluations of 13 to 16 s. Ten killed ranks cost 5.6 s in the median and 12.2 s at most, a
frozen machine 11.2 s, and one that was cut off 19.7 s. Its 99 answers had a median of 16.4 s, and the slowest took 40.4 s.

## Figures of 0.1.0

`benchmarks/recovery.py` measures each figure on `target/release/hashferry`. Unless it says otherwise, a figure is from one virtual machine with 32 AMD
EPYC cores, 125 GiB and an ext4 disk, where `--machines` plays the machines. Most are single runs.
The times are for commit `175d711`, with no other work. What commits cost a whole job is on [the speed page](../docs/speed.md).

### Naming the culprit

`benchmarks/recovery.py naming`: `xor-9m` on 64 processes and 4 machines, with `--timeout 5s`, three runs each. The time
is from the fault to the line that names the rank. A cut's timeout counts from the last heartbeat before it.

| fault | median | slowest | aim |
| --- | --: | --: | --: |
| a rank is killed | 0.002 s | 0.002 s | 2 s |
| a machine's agent is killed | 0.007 s | 0.007 s | 2 s |
| a rank is suspended | 5.9 s | 5.9 s | 7 s |
| a machine is cut off | 5.09 s | 5.09 s | 7 s |

### Work lost by a crash

`benchmarks/recovery.py loss`: evaluations of `xor-90m` on 16 processes and 4 machines, at the default pace. A commit came
every 3.2 s. Four kills, 0.3 to 3.1 s after a commit, lost 0.4, 1.6, 2.9 and 3.5 s of work; the aim is 10 s at most. Rounds
lost are turned into time at the job's mean rate.

`benchmarks/recovery.py exposure`: `ising-91m` on 16 processes and one machine. The work at
risk is what a crash would lose just before the commit is reported.

| cut at | reported at | written | at risk |
| --: | --: | --: | --: |
| 5.7 s | 8.4 s | 4.7 GB | 8.4 s |
| 11.5 s | 13.0 s | 2.8 GB | 7.3 s |
| 17.3 s | 17.3 s | under 1 MB | 5.8 s |

### Computing again

`benchmarks/recovery.py resume`: `xor-90m` on 4,096 processes and one machine, stopped in its first evaluation. Its
3.17 GB were dropped from the page cache before the launch.

| from the launch until | time |
| --- | --: |
| all ranks have started, and every byte of the commit is verified | 2.0 s |
| `status` shows the slowest rank in a later round (it lags by up to 1.4 s) | 4.1 s |
| aim: 10 s, plus the 0.9 s of a plain read of the files | 10.9 s |

### Evaluation times

`benchmarks/recovery.py tail --job ising-1m -n 8 --evaluations 300`: the caller's wait for each answer of `--points` on 4
machines, its commit included. The machine dies during the 151st, and is started again at once. All three runs gave the
same bits.

| fault | median | mean of the slowest 1% | slowest |
| --- | --: | --: | --: |
| none | 0.054 s | 0.076 s | 0.077 s |
| a machine dies | 0.054 s | 0.089 s | 0.121 s |
| a machine dies with its disk | 0.054 s | 0.096 s | 0.146 s |

### The pace of commits

`benchmarks/recovery.py pace` and `benchmarks/recovery.py pace --job xor-9m`, on one machine, with `--dir`, 16 processes
and 16 cores. [The journal](image-or-journal.md) compares these with images alone and a journal alone.

| `--commit-every` | `ising-10m`, 18,253 rounds | written | `xor-9m`, 1,209 rounds | written |
| --- | --: | --: | --: | --: |
| `--no-commit` | 1.8 s | 0 | 0.41 s | 0 |
| default | 2.0 s | 0.31 GB | 0.40 s | under 1 MB |
| 1000 | 5.4 s | 3.2 GB | 0.69 s | 0.30 GB |
| 100 | 5.1 s | 4.7 GB | 1.0 s | 0.94 GB |
| 10 | 6.3 s | 6.2 GB | 2.1 s | 2.4 GB |
| 1 | 9.2 s | 6.4 GB | 2.7 s | 2.9 GB |

### Faults on real processes

`cargo test --test end_to_end faults::` has a test for each kind of fault, and 8 random schedules. Cuts and full disks need
user namespaces, `ip` and `nft`; without them, those tests print `SKIPPED`. For more schedules:

```sh
HASHFERRY_SCHEDULES=0..200 cargo test --test end_to_end random_schedules -- --nocapture
```

A seed draws one of the four traffic patterns with `f64` values, 2 to 24 processes, 1 to 7 machines, a pace, and 2 to 5
faults. The counts here predate the ranks' waits for
late commits. All of these 200 ended with the bits of the undisturbed run, and none started an attempt behind a reported commit.
Of 695 faults, 566 landed before the last commit, at least one in each schedule. They caused 305 restarts and 49 take-overs.

| fault | landed |
| --- | --: |
| a rank, an agent, or everything is killed | 57, 52, 53 |
| SIGTERM, then the same command | 60 |
| a rank, an agent, or a machine is suspended for 0.1 to 2.8 timeouts | 56, 48, 43 |
| links are cut, one way or both, for as long | 121 |
| a machine comes back without its folder | 76 |

Power loss and failed syncs are in [the simulation](../crates/protocol/DESIGN.md#testing), not in these tests.
