# Promises that are weaker than at `396046d6`

A model that wrote none of the code compared the README, the manual and the independent check of `34c4a874` with those of `396046d6`, by their whole diff, read in two parts.
Many rows admit what the old program did too, so a weaker text need not mean a worse program.

| promise | what `396046d6` said | what holds now |
| --- | --- | --- |
| No lost data or wrong answers | "No known bug loses data or gives a wrong answer." | The README lists three entries that lose data or work, of which the one on snapshots was a limit before, and seven that give wrong answers. Two more of those were listed afterwards. |
| The same bits through faults | They are the same whatever the budget and the faults. Only the page on fitting said that a crash may change later cut-offs. | Under `--fit`, the budget is a part of the job. Six interruptions of one rung can change the answer, with a warning. So can a smaller host that replaces a lost one, with none. |
| Deleted files are put back | "It puts them back and restarts." | Without room it waits. If an only copy is cut short, or deleted on NFS, a kill before the next commit loses the job. It exits with 1 if the ranks no longer have the bytes, and misses two kinds of cut. |
| Unreadable files | "It uses the other copy." | An unreadable only copy gives 75. A launcher that may not open its `ledger` or `lock` exits with 2. |
| Published lines appear once | "exactly once" | If a resumed solver with its own safe points publishes before it has gone on, a changed line can be printed twice, and a new one that equals an old one is dropped. |
| Files from `world.write` | no condition on lost hosts | The file has no second copy, and a finished write is not repeated. Its folder must be shared if hosts can be lost. |
| An upgrade keeps the bits | Finished answers, grown steps and a solver's state keep them. | Gradients that `396046d6` may have had wrong are made again. Some ported folders need `HASHFERRY_TRUST_PORT=1`. |
| Clones are told from the job | A clone passes if most hosts have it and it has committed in over 32 attempts. | That is so only under an earlier release, but then also if it has built again. |
| Edits under a running job are seen | Three kinds go unseen. | One of those is gone, and one is wider: another host changes a folder and changes it back. A third is new: a file is overwritten on a server whose clock is behind. |
| Changed code and inputs are refused | A changed program, or a file that an argument names, is refused. | An edit to a wrapper's file or to some generated scripts can pass for the job's own work, as can a restart's choice of code by an unlisted file. `--accept-changes` can read old bytes as a new type. |
| Slopes are complete | A slope lacks only contributions under `min_coefficient / slope_floor`. | "A slope that truncation removes stays removed, and reads 0". The coupling of the named `ising` jobs can still lack its slope. |
| Errors are cautious | The page on circuits had no exception. | It adds that a slope's error is no strict bound, as the page on accuracy always said. |
| Qiskit's gates are converted exactly | A `UCGate` is refused if its circuit is off by more than 1e-9. | Qiskit merges nearly equal blocks before the converter sees them, unless the gate has `mux_simp=False`. |
| A ladder's `cut_off` | It reached the job's `min_coefficient`, or 0. | If 0 does not fit, it means 1e-16 of the largest coefficient. `limited_by` is of the launch that ended the ladder. |
| The worst process's memory | The worst *process* takes 8.7 MiB among 512, and 3.0 among 4,096. | Those are the worst *rank's*. The largest agent takes 24 and 12.5 MiB, and stops shrinking at about 6. |
| A job that lacks disk is refused | `plan` gives the disk that the job needs. The check wanted a refusal below `disk_bytes`. | It is refused only below `least_disk_bytes`, which can be half of that, and the check wants it to finish there. In between, even a stop may not save a build. A host with extra ranks is checked only for a new `solve` job of known size. |
| A declared size is refused at the start | no exception for C | A `receive` that writes into the records being sent ends a large round with `HF_ERROR_BUDGET`, unless eight times their size is spare. |
| Grown steps are spread over the ranks | "spread over the ranks" | The first host's launcher also keeps all of them, at about 150 bytes a gate, and refuses one that it has no room for. Five ranks each commit all of them. |
| Spares | no condition | "A new job must fit without its spares." |
| The same command resumes a job | after status 75, and with more `--memory` after 3 | It may need the `--dir` that the log names. Your own solver always does, and so do a refused trial and some jobs on a stream of points. |
| A crash loses about 10 s | "in every phase". The page on fitting said that a crash repeats one rung at most. | `--fit` is now a stated exception. An interrupted rung runs again in one piece, up to five times. |
| Local saves | no condition on room | They need spare disk. A small job makes none without about three times the least that `plan` accepts. |
| Progress under repeated crashes | It "still gets further". | It does if an attempt lives to restore its state, take a step and commit. |
| The loss of two neighbours | The job survives it. | It does from five hosts on. |
| A majority takes over | It does, memory permitting. | The host that reads the points must be replaced, as the page on clusters implied before. A ladder waits if the others cannot give each rank its `--memory`. A host that lacks some loaded code, or whose wrapper passes other files, does not take those ranks, and the job can exit with 75. |
| Building again after a loss | With `--points`, it does so after `--timeout`, unless it cannot fit. | It first waits for as long as its build or longest line took, and for any copy that is still arriving. Only time with a majority counts. The build must be *known* to fit. A job file's finished points with a gradient add conditions. |
| A returned host gets its ranks back | no exception | In three cases it keeps its vote and gets no ranks. |
| A solver's crash is told from a host's | If ranks die on a second host, the first comes back. | The rank is first moved on, until the job makes progress or it has died on four hosts, or on all but one. A host that is left out again within ten timeouts stays out. |
| A full disk is tried again | "once it has room" | It must also take a write, which is tried after ten timeouts, and half as often each further time. |
| Slow hosts are named | once one has cost 5 s, but not for a core with a lower clock | Some go unnamed. A host may be left out just before it recovers, and large hosts that are slow by turns set the job's pace. |
| Drains | `drain` refuses the reader of the points, or if the others lack room or a majority. A line that outgrows the budget gets an error. | It also refuses the host with rank 0's standard input, and may refuse during a count. If a later line outgrows the others, the job first waits for the drained host. |
| A take-over in about 4 s | `promises.md` had four cases of a longer wait. | It adds an outage that left no majority, any job inside MPI, and `--no-commit`. The page on recovery had `mpirun` and `--no-commit` before. |
| Deadlocks are named | when ranks wait for each other, after `--timeout` | *Every* unfinished rank must wait, and the time counts from the last. "Stalled" may also mean that a host is too small. |
| The list of hosts may change | It "may grow or change its order". | A longer list needs every host at its launch, and then a majority of both lists. A shorter one must keep over half of the hosts. |
| Sound folders are not taken for copies | except under FUSE | They also are after a backup of a stopped job by hard links, which was a known bug before. |
| A file of points is resumed | It goes on from its last answer. | It prints the stored answers again, so the earlier output must be replaced. |
| A folder refuses any other job | no exception | `--no-commit` runs one there, and leaves the commit as it is. |
| State moves in a resize | A `sum` always does, and a table if every key lies at its owner. | A `sum` must not overflow. A table leaves one rank only if its keys are known to have come by their hash, and in order, or with `HASHFERRY_TRUST_TABLES=1`. |
| Layers move in a resize | if you call `keys.carry_layers` | That must be on one table. A solver that reads no old state, or takes a default, is refused. |
| What a propagator excludes | steps and declared state | also safe points of its own |
| Declared state is saved | no condition | A Rust variable is refused if it cannot be read back. A C++ step may not leave the handles of earlier state swapped. |
| Inputs that are accepted | no such limits | An edit to the file of `--points` stops the job, unless all has been read. An argument may not be a pipe, and spares need all files. Code that a solver chooses only in a later launch needs `--output`. |
| The size of a result | no limit | "A solver may publish up to 1,000 MiB." |
| What Qiskit may pass | any observable of its Estimator, a reset that comes first, and OpenQASM 2 or 3 | `term_values` takes no projector. A reset does not go with `overlaps`, `otocs`, `weights` or `operator`. A `preparation` cannot have noise. `1/2` and empty or long ranges are refused. |
