# The code in a rank's resident memory

## The problem

At P = 4,096 the ceiling for a rank is under 6 MiB, of which 3 MiB is allowed for the floor. The first whole binary
showed 4.2 MiB for a job with ten terms. Only 0.24 MiB of that was private. The rest was mapped code, which all ranks
share but which counts in each one's `VmHWM`.

The guess had been that leaving `main` before the command line is parsed would be enough, since untouched code is not
resident. It is not enough. Linux maps the 64 KiB around each fault in a file. A trace with a one-shot breakpoint on
every function showed that ranks of both workloads together run 429 functions or C objects, 650 KiB in all, and they
lay scattered over 3.7 MiB of text. More than half of the windows were hit.

## What was tried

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

## Why this way

- `-C target-feature=+crt-static` in `.cargo/config.toml` is the usual route. It applies to the whole workspace, where
  macros and shared libraries cannot be built with it, and `cargo install --git` does not read that file. So `build.rs`
  passes link arguments for the one binary, with three one-line linker scripts that stand in for the shared libraries.
- The layout is a linker script of name patterns. An exact list of symbols would be tighter, but their hashes change
  with every build. A stale pattern costs 64 KiB, and the end-to-end tests hold the floor under 3 MiB.
- A second binary for ranks was not tried. It would be a second file to install and to keep at the same version.

## Strays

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

## What is left

Over half of the code that a rank maps is never run. Generic code such as `BTreeMap` and sorting has the same
name for the agent's types as for a rank's, so patterns cannot part the two. The v0 symbol mangling would allow it. The
tests hold the floor only to 3 MiB, so strays show first in `benchmarks/memory.py`.
