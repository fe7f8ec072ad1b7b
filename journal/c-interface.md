# The shape of the C interface

**Problem.** The Rust interface leans on borrows, closures and generics to rule out misuse. C has none of them, and a
mistake must still never become a wrong commit.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| misuse that borrows rule out | a lock that is only ever tried, so a call from a callback or a second thread is refused | trusting the caller: a round started from inside `receive` would free the bytes that it is reading. The budget stays outside the lock, since growing an index in `receive` is the usual case |
| a callback that fails, or a slot beyond its array | unwinding from the Rust side of the callback to the call's guard | noting the error and going on: the replay would send values that were never gathered, and a failed `prepare` would commit no regions, which drops them all |
| after such a failure | the world returns that error from every later call | leaving it to the caller, who may ignore one status and reach a safe point |
| enumerations | integers with named constants | C enums: a value out of range would be undefined behaviour in Rust before it could be checked |
| the solver's state | an array of regions, and an optional callback that fills it in | a callback alone, which tempts users to point at its own locals; an array alone, which makes every safe point pay for serialising |
| replays | by slot and by callback, in halves that pair freely | callbacks alone, which give up the library's prefetching kernels |

These were decided on paper, and only the last was built both ways. Its figures are in
[the benchmark's page](../benchmarks/bindings/README.md).

## Memory of the ported example

The worst rank's peak resident size for `hashferry run -n P -- build/walks 6000000 40 1`, with commits on, in single
runs of 0.1.0 on one x86-64 virtual machine. A test of today's code asserts that each doubling lowers it at least 1.25 times.

| P | 2 | 4 | 8 | 16 | 32 |
| --- | --: | --: | --: | --: | --: |
| MiB | 79.2 | 39.9 | 21.3 | 13.8 | 7.8 |

With 1,000 keys at P = 32, it peaked at 2.7 MiB when linked to the shared library, 2.4 to the static one and 0.9 standalone. Before Linux 6.7 those were 0.4 to 0.7 MiB more.
