# The code in a rank's resident memory

## The problem

At P = 4,096 the ceiling for a rank is under 6 MiB, of which 3 MiB is allowed for the floor. The first whole binary
showed 4.2 MiB for a job with ten terms. Only 0.24 MiB of that was private. The rest was mapped code, which all ranks
share but which counts in each one's `VmHWM`.

The guess had been that leaving `main` before the command line is parsed would be enough, since untouched code is not
resident. It is not enough. Linux maps the 64 KiB around each fault in a file. A trace with a one-shot breakpoint on
every function showed that ranks of both workloads together run 429 functions or C objects, 650 KiB in all, and they
lay scattered over 3.7 MiB of text. More than half of the windows were hit.

## First design: a linker script

One object file, linked in several ways. The figures are the worst rank's `VmHWM` in KiB, from
`hashferry solve examples/jobs/JOB.json -n 16 --json` on x86-64, Linux 7.3 and glibc 2.36. They are single runs;
repeats differed by up to 60 KiB.

| link | `three-qubits` | `shifts` | `hot-keys` | private, `three-qubits` |
| --- | --: | --: | --: | --: |
| dynamic, position-independent (the default) | 4,276 | 4,820 | 4,516 | 242 |
| dynamic, fixed address | 4,184 | 4,748 | 4,408 | 206 |
| dynamic, rank's code gathered | 3,940 | 4,188 | 3,860 | 242 |
| static, position-independent | 2,872 | 3,640 | 3,372 | 199 |
| static, fixed address | 2,832 | 3,660 | 3,404 | 148 |
| **static, fixed address, rank's code gathered** | **1,956** | **2,592** | **2,332** | **148** |

The fixed address hardly shows in `VmHWM`, but it saves 50 KiB of relocated private pages in every rank, and those are
real memory. Its price is that the binary's own code is not at a random address. The heap, the stack and the mappings
still are.

Most of the gain is in the figure and not in the machine's total, because the code was shared all along. It still
matters, since budgets are held against the resident size.

### Why that way

- `-C target-feature=+crt-static` in `.cargo/config.toml` is the usual route. It applies to the whole workspace, where
  macros and shared libraries cannot be built with it, and `cargo install --git` does not read that file. So `build.rs`
  passes link arguments for the one binary, with three one-line linker scripts that stand in for the shared libraries.
- The layout is a linker script of name patterns. An exact list of symbols would be tighter, but their hashes change
  with every build. A stale pattern costs 64 KiB, and the end-to-end tests hold the floor under 3 MiB.
- A second binary for ranks was not tried. It would be a second file to install and to keep at the same version.

### Strays

After work on speed, `xor-90m` peaked at 3.98 MiB among 2,048 and 3.26 among 4,096. That is a fall of 1.22, where 1.25 is
wanted. Its private memory had hardly changed. `/proc/PID/pagemap` showed which windows of the binary were mapped, and the
trace showed why:

| stray | cause |
| --- | --- |
| the code that applies logs | It had been set apart for very large ranks, but every wave runs it. |
| dropping a buffer | Equal functions are merged, and the copy that survived had `pauli` in its name. |
| `sscanf`, and a `BTreeMap` | The standard library's guard against stack overflow uses both. |
| `.init`, an `ifunc` resolver, BLAKE3's assembly and three small functions | No pattern matched them. |
| 128 KiB of constants | Tables for printing and parsing floats, and the index of `.eh_frame`, lay among those that ranks read. |

A small `xor` rank's mapped file went from 2,056 KiB to about 1,580, and the fall to 1.30. As before, this lowers the size
that budgets are held against, and not the machine's total. The first script named `.iplt` as a place to insert at, which
LLD accepts and GNU ld does not; the one that was kept links and unwinds with both.

The prediction's allowance for code was left alone, since other linkers and profiles map more. So it is looser on jobs
that are nearly all floor: 1.9 times the peak at worst, from 1.7.

## Second design: no script

The script matched mangled names and the members of one C library. It went stale as code was added: one round of work on
other things raised the floor from 2,008 to 2,356 KiB. It also did nothing for a user's solver.

Worst rank in KiB, single runs of a release build, copied with `cp`. `xor` and `zipf` have 1.4 million terms and 2,000
layers. They and `ising-1m` ran at P = 64, and `three-qubits` at 16. Each row adds to the one above it.

| | `three-qubits` | `xor` | `zipf` | `ising-1m` |
| --- | --: | --: | --: | --: |
| 0.1.0, with its script | 2,008 | 2,332 | 2,972 | 3,356 |
| later code, with the same script | 2,356 | 2,564 | 3,140 | 3,636 |
| no script | 3,672 | 4,328 | 4,920 | 4,992 |
| shed code with `MADV_DONTNEED` on joining | 3,184 | 3,660 | 4,332 | 4,228 |
| and whenever the charge grows | 3,180 | 3,472 | 3,672 | 3,980 |
| and every 250 ms (**kept for old kernels**) | 3,180 | 3,244 | 3,668 | 3,968 |
| and after each cut | 3,180 | 3,184 | 3,608 | 3,956 |
| in place of all shedding: no fault-around, from joining | 2,544 | 2,352 | 2,416 | 2,352 |
| the same from before `main` (**kept**) | 1,736 | 1,736 | 2,260 | 2,456 |

The guess was that shedding would be enough. It is not: a replay loop alone, with its commits, comes back as 38 windows,
because generic code and the C library are scattered. Fat LTO already orders the rest by crate, so a short script of crate
names would have little to add.

`MADV_RANDOM` stops read-ahead but not fault-around. A range that is registered with `userfaultfd` for write protection
gets none, and from Linux 6.7 the asynchronous mode takes any mapping, with no privilege and no thread. Nothing is ever
protected. The 1,736 KiB are then the peak of the C library's own start, which is why the request is made from
`.init_array`. Starting 1,024 ranks on 8 cores took 0.63 s, against 0.68 s with shedding and 0.49 s for 0.1.0.

`examples/c/ported.cpp` at P = 32, with 1,000 keys and with 3 million:

| linked | before | shedding | no fault-around |
| --- | --- | --- | --- |
| shared library | 4,420, 6,412 | 3,288, 4,972 | 2,788, 3,364 |
| static library | 4,268, 6,328 | 2,888, 4,236 | 2,452, 3,416 |
| and `-static-libstdc++` | 3,304, 5,004 | 2,332, 4,124 | 1,636, 2,944 |
| `-static` | 1,828, 3,788 | 1,648, 3,440 | 948, 2,968 |

Shedding reads `/proc/self/pagemap` first, and leaves alone any range with a page that differs from its file. Dropping a
debugger's breakpoint would be rude, and dropping Open MPI's patches of the C library would be wrong.

### Rejected

- **Splitting the mapping.** Fault-around stops at the end of a mapping on every kernel, and `MADV_DONTDUMP` on every other
  piece splits one. In a debug build `xor` fell from 3,888 KiB to 2,904 with pieces of 32 KiB, and to 2,436 with 16 KiB. But
  starting 1,024 ranks went from 1.7 s to 3.2 and 5.4 s, and the 400 mappings take some 80 KiB of kernel memory a rank.
  That spends real memory to lower a figure for memory that is shared.
- **Resetting `VmHWM`** through `clear_refs` after the start. It changes the measure and nothing else.
- **A second binary for ranks**, for the reason above.

## What is left

Before Linux 6.7 the bundled solvers are about 1 MiB worse off than with the script. Those figures come from denying
`userfaultfd` on a new kernel, not from an old one.

## The code for errors came on top of a large block

The test of a deep circuit at P = 65 allows the worst rank 1,850 KiB over that of a tiny job. It failed twice in the whole suite, with 2,120 and 1,856, and never alone. We first blamed the kernel's counters, wrongly.
The tiny job's peak is usually that of its start, up to 2,440 KiB, depending on how the program lies in the page cache. That hid a real growth, which showed only when the tiny job was at its true 1,852.

| test build, twelve runs | worst rank, KiB |
| --- | --- |
| `30f970d` | 3,576 to 3,656 |
| with errors | 3,732 to 3,856 |
| shedding code before each array of 256 KiB | 3,740 to 3,824 |
| **giving up a large block's flows when an evaluation ends** | 3,628 to 3,664 |
| both | 3,564 to 3,672 |

The peak came at the job's end, when the code for errors and results was read in beside 656 KiB of idle flows. The test now has only 40 to 70 KiB to spare against the true floor, and its floor is still too high in most runs.
