# A port from the manual alone

The propagator, the tapes and declared state had only been used by those who wrote them. To see whether the manual is
enough, a model with no knowledge of the sources ported three solvers, from the README, `docs/`, the installed headers and
the linked examples. It checked each against a serial program that it wrote from the manual's definitions.

## What was tried

| solver, all in C++ | on | against the serial program, at P = 1, 3 and 16 |
| --- | --- | --- |
| Majorana monomials on a ring of 16 sites, cut by length and coefficient | the propagator | the same 8,069 terms and 13,522 pairs, the value to 12 decimals, the gradient to 8 |
| weighted hops on a lattice that grows, indexed by a `std::unordered_map` | an `AddTape` with tags | the same 256 keys, and both directions to 12 digits |
| a random walk's distribution, with a round in each step | `Keys`, a `Column` and `steps` | the same 7,321 keys, and the mean to 12 digits |

All three were right at their first run. The faults were tried at P = 3, and the budget at P = 2. The kills and resizes were
of 46,000 to 76,000 terms, and were held against an undisturbed run.

| trial | propagator | tape | declared state |
| --- | --- | --- | --- |
| SIGKILL of a rank | same bits | same bits | same bits; it came before the first commit of a round |
| `test-resume --every 17` | passes, with a needless note | passes | passes |
| SIGTERM, then `--resize` to 5 | same answer | refused, as documented | same answer within rounding |
| `--memory 5MiB` | status 3, nothing committed | status 3 in mid-run | status 3 in mid-run |

Python, `PairTape` and MPI were not tried. One mistake was the porter's own: a first size of 4 layers at a threshold of
1e-5 did not finish in ten minutes in the serial program.

## What was awkward, and changed

| finding | change |
| --- | --- |
| A sign rule that is the same on both terms of a pair gave 0.636 in place of -0.420, with no error. It is the likeliest mistake in a new algebra | The build tries one pair of each block. Trying all would double the calls of the rule. The cost was not timed |
| `HF_NO_PARAMETER` was a `long` in C++, so `{fixed ? HF_NO_PARAMETER : index, scale}` narrowed | It and `HF_ABSENT` are unsigned |
| The formatter had run the three rules in `propagator.hpp` into one paragraph | They are a list again |
| The tutorial showed neither the propagator nor a tape, and the only whole C++ propagator was mostly a parser | The tutorial opens with the choice, and a whole program of 35 lines |
| The manual did not say that a term asks with its coefficient from before the gate, or that both terms gain if one asks | It does |
| The tables of state and steps had no C++ | They do |
| Reading values between two replays makes `test-resume` say "all that is saved is the same", which names no cause | `state.md` explains it |
| The propagation examples failed `test-resume`, since they published times | They do so only with `--times` |

## Left as it was

- Under `run`, a propagator that outgrows its budget says how far it came, but names neither the budget nor a remedy. `solve` adds both.
- `test-resume` notes that the propagator's own region differs, "unless it holds a time". It does hold one.
- A solver with its own index copies its keys into an `hf::Array` by hand, and the tape's refusal to resize names that array.
- A program run without the launcher prints nothing of what it publishes. That is documented, and still surprises.
- `ported.cpp` keeps its own safe points. With declared state it would hold its keys twice, and it is the only whole
  example of that way in C.
