# The files that a job opens

[A job is a list](a-job-is-a-list.md) of names and digests. Until `6feeafd2`, that list came from the command's words, from file times, and from what each rank said it had loaded.
Three rounds of fixes did not make it whole, and a solver that called `open("params")` was not checked at all. That entry had ruled out watching opens, because it "takes root on Linux 4.18".
That is true of fanotify. A seccomp filter with `ptrace` needs no root.

This entry describes 0.3.0. The tracer now records [the kernel's answers](the-kernels-answers.md).

## The design

`hashferry watch` starts a tracer beside itself, sets the filter, and becomes the solver. `run` starts its ranks so, and under `mpirun` the user does. The tracer stops a rank at each call that takes a path, looks at the file,
and appends a record to a file in memory before the call goes on. It decides nothing. The agent merges its ranks' logs by time, at each cut and every 100 ms, and applies [the rules](../docs/inputs.md).

| choice | why |
| --- | --- |
| The tracer is a process of its own, and nobody's child. | The solver keeps its process id, parent and signals, so nothing is forwarded. One way serves `run` and MPI. Inside MPI the agent inherits the filter, and must still write the culprit after `mpirun` has killed the rank's group. |
| There is one for each rank. | It shares the rank's core, so a stop wakes no other core. A study's single tracer took 14 s for a start that took 6 s with one each. Threads of the agent were not built: the spawner sleeps in `vfork` while its child makes the first traced call, and a stopped agent would stop every open. |
| It stops only at a call's entry. | That halves the stops. A write is then logged before any other rank can read its bytes. A write that is sure to fail is left out, or it would make an input the job's own. |
| It reads arguments from `/proc/PID/syscall`, and reaches files through `/proc/PID/root`. | No register layout is needed, and containers and closed folders need no rule of their own. |
| It hashes files up to 4 MiB, and the agent the rest. | A small file may be gone a moment later. A large one is hashed once a host: 12 GiB in mid-job took 16 s under `--timeout 1s`, with no restart. |
| A stop is left unreaped. | `/proc` then shows that the rank waits for its tracer, so the agent does not name it as suspended. |
| Hosts tell each other what they have written, in the list. | A file that is newer than the launch may be another host's work. Its reader waits up to 2 s for word of that, and otherwise takes it for an input. A clock only decides whether to wait. |
| Each host keeps the times of its writes in a file, `written`. | A cache that is first written after the last commit would otherwise be new to the resumed job. If the host dies within 100 ms of that write, or loses its folder, the resume is still refused. |

## `ptrace` or notification

Seccomp's user notification can let a call go on from Linux 5.5, and leaves a debugger free. [Both were measured](../experiments/notified-opens/README.md) with 200,000 calls of `access`, on a busy 32-core VM with Linux 7.3.

| | plain | `ptrace` | notification |
| --- | --: | --: | --: |
| µs a call, on one core, three runs | 0.6 to 1.2 | 8.9 to 10.7 | 6.0 to 6.6 |
| on four cores | 0.6 to 0.7 | 9.6 to 15.6 | 5.5 to 28.1 |
| calls that failed, at 100 signals a second | 0 for 13 signals | 0 for 202 | **56 for 729** |

A notified call waits interruptibly until its notice is taken, even with the flag of 5.19. If the handler lacks `SA_RESTART`, as all of Python's do, `stat` fails with `EINTR`. `os.path.exists` then says no.
A profiler's timer or a `SIGCHLD` could so change an answer. Linux 4.18 needs `ptrace` anyway, so there is one mechanism, and a debugger takes an option.

## What it catches

Thirty forms of change were each made between two launches, with relative and with absolute paths. The first two rows are a study's.

| | changes refused or harmless, of 30 | sound jobs that pass, of 11 |
| --- | --: | --: |
| `6feeafd2` | 21 | 5 |
| a prototype of 120 lines, on one rank | 28 | 8 |
| this | 28 | 7 |

The two that passed were an empty flag and a new name in a listing. The four refused jobs read a log that their wrapper adds to, overwrite an old result that an argument names, choose code by their cache at a later launch, or update an old cache. Each needs `--output`.

## What the trace could not replace

The study expected to delete 2,600 lines and to add 500. Eleven files went, with the guesses from times of access, folders' times, variables' names and Python's audit hook. But **the check grew from 4,950 lines to 5,500.**
The prototype had one rank and no `--accept-changes`. These parts stayed or are new, each because a change that `6feeafd2` refused would pass without it:

- **Arguments.** A resumed rank skips the step that read its deck, so no log shows that its wrapper now passes another. The solver's words are still searched for files.
- **Names of code.** Hosts may keep a module in different places, so paths alone would not compare them. The tracer gets a module's name from the `__init__` files that Python has sought, which is right for namespace packages too.
- **Failed imports and the search path.** Python answers from its cache of folders, with no call. A finder of ten lines tells the tracer, by looking for a path below `/dev/null`.
- **Imports that an accepted change adds to a finished step.** Nothing will ever open those, so sources are still scanned for them.
- **Stale bytecode.** The tracer counts the reading of a cache as that of its source, so the rank still compares the two.

## What stays unseen

- **Flags that are polled for, and listings where results or logs lie.** Other flags and listings were [closed later](bugs/W-names-flags-and-scripts-went-unseen.md), which also shows why these stay.
- **The job's own data while it runs.** A rank may write through a descriptor that it opened long ago, and another host's writes are not in this host's logs. So a change within an attempt is refused only for code and decks, and on one host for files of earlier attempts.
- **A 32-bit program, and `io_uring`,** whose opens the filter does not stop.
- **A swap within microseconds,** between the tracer's look and the open, if it is undone before the next vote.

## Cost

On four cores of the same VM, at a load of about 90, in alternating runs of the development build. `--inputs-named` starts no tracer.

| | `6feeafd2` | `--inputs-named` | traced |
| --- | --: | --: | --: |
| a job of 64 compiled ranks and one round, s | 0.23 to 0.26 | 0.21 to 0.23 | 0.26 to 0.35 |
| one of 16 NumPy ranks, s | not run | 0.89 to 0.99 | 1.35 to 1.47 |
| opening an input again, from Python, µs | | 7 | 142 |
| a `stat`, µs | | 2 | 97 |
| opening a file to write, µs | | 12 | 138 |
| opening a file in `/proc`, µs | | 8 | 38 |

A tracer has 256 KiB of its own memory and 68 KiB of page tables, and the agent has one more descriptor for each rank. A job needs twice as many processes under `ulimit -u`.
The floor for a stop is 10 µs, and the rest is about ten calls in `/proc` and on the file. A solver that opens a thousand files a second loses a seventh of its time, so those calls are the next thing to trim.
The ranks of `solve` have no tracer, filter or log, and its agent no further thread.

## A second model's check

A model that had written none of this tried new solvers and wrappers on `313c3712`. Each that went wrong was run again on a build from just before the tracer, which has the check of `6feeafd2`.

| forms | on `313c3712` | after the fixes |
| --- | --: | --: |
| of 73 changes between two launches, those that are refused, while a launch with no change is not | 44 | 62 |
| changes that pass, though the earlier check refused them | 12 | 1 |
| of 52 sound jobs, those that are refused, though the earlier check ran them | 12, and 4 by chance | 9 |

- The fixes are in [two](bugs/W-a-file-that-the-solver-opens-was-not-checked.md) [entries](bugs/W-the-tracer-took-a-users-code-for-anothers.md). The one that still passed, a script with a bare name in `.cache`, was [closed later](bugs/W-the-tracer-took-a-users-code-for-anothers.md#the-last-two).
- Of the ten other changes that pass, the earlier check missed nine too. In five a finished step would find another file, in three the file is opened to write, and one is bytecode that is run straight from `__pycache__`. The tenth is a module that the solver makes from an unnamed variable, and that check refused all generated code.
- Five of the nine sound jobs overwrite an older file that they have opened to read, three list a file that grows, and one reads an edited `.bash_profile`. Each refusal names the file.
- The four were starting while another job's `perf record` made a hard link to NumPy's library.

These all held: pools of each start method, joblib, Numba, Matplotlib, Qiskit, rotating logs, `perf`, `gdb` with its option, 200 ranks, a user without root, and filters that bar each of three calls. So did five signals, a stopped tracer, edits in mid-run and between attempts,
three hosts on loopback with take-overs, and Open MPI. Of 23 folders that the earlier check had made, all refused an edit. Two needed the upgrade's `--accept-changes` even with no edit: both ran a script with a bare name by its `#!` line.

| four Python ranks and 50 commits, three alternating runs at a load of 250, s | `--inputs-named` | traced |
| --- | --: | --: |
| each imports SciPy and Qiskit | 3.7 to 4.4 | 5.2 to 6.5 |
| each reads 20,000 small files | 1.9 to 2.1 | 9.5 to 10.5 |
| each writes and reads 5,000 temporary files | 2.9 to 3.3 | 5.9 to 6.6 |

Two of the rewritten tests had become weaker. Those of failed looks no longer reached the process that looks, which hid a bug. And a folder that is swapped and put back now counts only if a rank opens a file in it meanwhile, so under `--inputs-named` that was not seen. Such jobs have the earlier check of the way to each input again.

## Not tried

A real 4.18 kernel, Yama, NFS, Lustre, a processor other than x86-64, Slurm's tracking of processes, and any MPI but Open MPI 4. Another MPI's launcher may make files that its ranks read, which would then need `--output`.
