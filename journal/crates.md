# Crates and layers in the library

## The problem

The library was one crate of 37,000 lines with no layers inside. `World` had grown from 56 methods to 232, in 35 files. The propagator
used 27 of its private members, so a lab's own engine could not do what the bundled one did. `commit` imported `wave` and `propagator`,
and `Links` owned the agent. The engine was about to be reworked for memory and speed, so we moved it first.

The aims were at most 100 methods on `World`, at most 17,000 lines in a crate without its tests, and no changed bit.

## What we did

| step | what it showed |
| --- | --- |
| The propagator and the tapes became crates. | The compiler then listed all that they had taken from the core. That list is the module `engine`. |
| `World`'s methods went to `Rounds`, `Layers`, `Admission`, `Commits` and `State`. | A few calls went upward. They are in the next table. |
| Waves went to the tapes. | The core needs only two general things for them: notes in a layer, and a list of layers that still lack sends. |
| `rounds`, `circuit` and `probe` became crates. | With shelves, the core passed 18,000 lines and the propagator came near that. |

| the upward call | now |
| --- | --- |
| A link that waits asks the agent whether the attempt has ended. | Links hold a `Supervisor`, a trait of seven methods. |
| The first round warns of a solver that has not declared its size. | `Rounds` runs a closure that `Admission` gave it. |
| A commit's journal waited if the propagator's region was there. | The core names that region, and any engine may use it. Its name in the commit is unchanged. |
| A safe point asked for the solver's place, and could end a rehearsal's process. | It is given a closure, and returns whether to go on. |
| Splitting layers read the old ranks' commits. | It is given a reader. |

`World` now has 92 methods, of which 85 are public. The largest crates are the propagator with 16,800 lines and the protocol with 12,800, of which
much is its simulation.

## Options

Only the chosen ones were built.

- **Extension traits on `World`** would have met the count at once. Every module could still have reached every field.
- **Lending the agent to each call** avoids sharing it, but adds an argument to every exchange. So the parts share one `Arc`. That adds
  no lock to a round or to a safe point without a cut.
- **Taking the rarer public calls off `World`**, such as those for trials and requests, would shorten its page. It would break programs
  and prevent no wrong answer, so they stay. Only `replay_wave` moved, and three calls that nothing used went.
- **A small crate for memory alone** would have left the core at about 16,600 lines and growing. The cut above layers halves it, and
  lets the compiler keep rounds from commits. It has a price: some hidden public methods on `Budget` and its like, and the
  documentation of `Route` can no longer link to `World`.

Within the two crates, `crates/core/tests/layering.rs` reads the source and holds the order of the modules.

## What it cost

We compared `4ad27e01` with `a27b49b5`, which has the first three steps. The five examples and four named jobs kept every bit at
P = 1, 6, 27 and 70. The last step came after other changes had altered the bits, and was not compared in this way.

| worst rank, MiB, release builds | P = 6 | P = 27 | P = 70 |
| --- | --- | --- | --- |
| `ising-1m` | 11.34 → 11.34 | 4.21 → 4.23 | 3.12 → 3.18 |
| `ising-10m` | 95.16 → 95.26 | 22.98 → 23.09 | 9.59 → 9.67 |
| `xor-9m` | 61.79 → 61.74 | 14.39 → 14.39 | 6.72 → 6.66 |
| `zipf-9m` | 72.81 → 72.78 | 21.00 → 20.96 | 10.19 → 10.19 |

Those are single runs of `benchmarks/bits.py`. The times below are three runs of each in turn, at P = 4 without commits. They had four
cores to themselves, on a machine whose other cores had a load of over 200, so they could not show a change of under a tenth.

| seconds | build, before | after | an evaluation, before | after |
| --- | --- | --- | --- | --- |
| `ising-10m` | 3.74 to 4.07 | 3.75 to 3.82 | 0.237 to 0.258 | 0.231 to 0.267 |
| `xor-9m` | 0.62 to 0.73 | 0.59 to 0.82 | 0.299 to 0.319 | 0.301 to 0.338 |

## Wrong guesses

- We expected four crates to be enough. The next two features filled them. The next few took the propagator to 17,300 lines, so its
  vector kernels for a batch of keys went to `packed`. They know nothing of builds.
- `AddTape` and `PairTape` were aliases of `Declared`, and Rust allows no methods on another crate's type. They became types that
  dereference to it.
- The test of a deep circuit's [floor](rank-code-floor.md) failed after the move, and we blamed the new borders, since test builds have
  no link-time optimisation. But the worst rank had grown only from 3,624 KiB to 3,640, over a floor of 1,720. The old build was
  over the limit of 1,850 too. A copied binary raises the floor by 260 to 600 KiB and hides that, and a freshly linked one does not.
