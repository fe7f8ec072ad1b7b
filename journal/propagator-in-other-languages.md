# The propagator in C, C++ and Python

**Problem.** A C++ operator propagation, written from the manual of release 0.1.0 alone, took 11 times as long as the
bundled solver for a gradient, 3.3 times for the build, and 2.4 times the memory. The engine is now in the library. What
was left was to let other languages supply its three rules without giving that speed back.

## What a rule costs

The build asks about a block of keys for each gate, and evaluations ask nothing. So a slow rule can hurt only the build.
These are medians of three runs of `ising-10m` at P = 16 with `--no-commit`, on a 32-core AMD EPYC virtual machine with no
other work, before the engine was tuned.

| rules | `block_terms` | build, s | an evaluation, s | private MiB a rank |
| --- | --: | --: | --: | --: |
| bundled, in Rust | 768 | 2.18 | 0.34 | 54.9 |
| C++, `-O3 -mpopcnt` | 768 | 2.22 | 0.35 | 55.0 |
| C++, `-O2` | 768 | 2.42 | 0.35 | 55.0 |
| numpy | 768 | 16.9 | 0.36 | 73.7 |
| numpy | 4,096 | 5.70 | 0.34 | 75.9 |
| numpy | 8,192 | 4.23 | 0.55 | 72.7 |
| numpy | 16,384 | 3.60 | 0.54 | 75.0 |
| numpy | 32,768 | 3.34 | 0.54 | 78.1 |
| numpy | 131,072 | 3.61 | 0.58 | 87.7 |

Python takes 32,768. Past that a block leaves the cache, and calls get no larger, since one holds at most 4,096 keys.

The step in evaluations from 8,192 on was a surprise. Below it the job's two points report the same time, so they shared
a pass, and above it they did not: two points share one only if that stays under the peak of the build, and this job sits
on that edge. We did not look into what tips it.

A first sweep on a host with a load of 130 had the builds in nearly the same order, and evaluations from 3.4 to 8.2 s
with no pattern. It was of no use.

## Choices

These were decided on paper, and only the chosen side was built.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| C++ rules | one key at a time, in a template that loops over the block, with the width a constant up to 4 words | rules over blocks, as in C: every user would write the same loops, and the table shows nothing to gain |
| C++ keys | spans of words, with the width chosen at run time | a `Key` type parameter: one program could not run jobs of different widths |
| the standard | C++20, for `std::span`, ranges and concepts | C++17 with a span of our own. Older compilers have the C header |
| an exception in a lambda | caught in the callback, and thrown again from the call | letting it unwind through Rust frames, which the C interface forbids |
| an exception that leaves a step | the world refuses every later call | ending the step in a destructor, which would commit half a step |
| gates in C and Python | words, and in Python also integers | lists of bits, as the circuit stores them: users hold words |
| keys for numpy | a copy, with each word's column contiguous | a view: a rule could keep it past the call, and numpy reduces short rows slowly |
| the C++ example's input | plain text that a script writes | a JSON library, which is not among the installed files; or one built-in circuit, which tests could not vary |

## What using it turned up

- `hashferry test-resume` hung on any propagator. It stopped at a safe point of the trial build, and waited for a commit
  that a trial never makes. It now passes over those.
- Two propagators in one job were accepted, and saved their state under the same names. The second is now refused.
- Nothing checked that a point is finite, since a job file cannot hold any other. An optimiser can, so it is refused, before
  any rank has sent anything.

## Against the bundled solver at `94b79f1`

```sh
benchmarks/propagators.py --python python                             # an interpreter that has the package
benchmarks/propagators.py -n 32 --python python -- --hosts 'n[1-32]'  # on each of the hosts
```

It runs the three in turn with default commits, and checks that their answers agree. The C++ example is linked against
the shared library. Figures are medians of three runs at P = 8, on a busy AMD EPYC virtual machine. They are of the release `94b79f1`,
not of today's code.

| job | solver | build, s | an evaluation, s | private memory a rank, MiB |
| --- | --- | --: | --: | --: |
| `ising-10m` | bundled | 3.16 | 0.24 | 70.5 |
| | C++ | 2.74 | 0.23 | 70.7 |
| | Python | 4.99 | 0.33 | 99.2 |
| `ising-91m` | bundled | 32.0 | 1.63 | 577 |
| | C++ | 31.7 | 1.89 | 577 |
| | Python | 49.1 | 1.91 | 629 |

Evaluations run the same code in all three, and differ by up to a half between runs. Half of what Python adds to a build is the example's
own numpy code. Its memory includes the interpreter, numpy and the parsed job.
