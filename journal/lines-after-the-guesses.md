# Deleting the guesses did not shorten the source

[Steps became functions](steps-are-functions.md) and [a job became a list](a-job-is-a-list.md), so that the guesses about bytecode, the heap and files could go. The estimate was
4,400 lines out and 1,500 in, and the aim was a source that is 2,000 lines shorter. That was missed: it is about 850 lines longer.

## The count

Source is the crates' `src`, the C++ headers and the Python package, with comments and blank lines. Tests, inline tests, simulations and the generated C header are left out.
Each commit from `30f970d` to `dfd0d39` was given to this work or to another by its subject, and one mixed commit by its files. So the split may be off by some tens of lines.

| area | files deleted | files added | change in other files | in all | after the attempts below |
| --- | --: | --: | --: | --: | --: |
| the list, in the agent and the ranks | -2,577 | 1,956 | 216 | -405 | -352 |
| the list, in Python | -303 | 131 | 6 | -166 | -166 |
| steps, in Python | -809 | 802 | -37 | -44 | -46 |
| steps, in the Rust library | -313 | 687 | 268 | 642 | 643 |
| steps, in C and C++ | 0 | 101 | 562 | 663 | 639 |
| `write`, and the fence that moved to it | -161 | 286 | 10 | 135 | 135 |
| **all** | **-4,163** | **3,963** | **1,025** | **825** | **853** |

Errors, checksums, fingerprints, placement and small fixes added another 5,338. So the whole source went from 76,964 lines to 83,127 before the attempts.

## Looking for leftovers

I expected some hundreds of lines that had served only the old design, since the compiler does not warn of a public item or a serialised field that nobody uses. I found none.

| search | result |
| --- | --- |
| Names that have few uses, and fewer than in `30f970d` | Each is still used. |
| In a copy, mark 3,866 public functions, constants, fields and variants of the library, the agent and `control` as deprecated. Compile everything but the tests, and list those that draw no warning. | Outside the propagator, 27 drew none. They are for solvers or tests, are for another processor, or are read in a way that draws no warning. Every message is in use. |
| Names that have left the source, sought in the manual, benchmarks, examples and packaging | None is stale. Old loops remain on purpose where a benchmark times the old release, and in experiments that name their commit. |
| Runs of six or more like lines, with one side new | 22 pairs, of which 20 are alike only in shape. The other two are the first and the last row below. |

## Attempts

| change | lines | kept |
| --- | --: | --- |
| One way to open C's three kinds of array, and no boxed closure for declaring one | -24 | yes |
| One loop that repeats a failed read, for the store and the list | -2 | yes |
| Python's callbacks all leave through `in_python`, and a variable's value has one block of methods | -2 | yes |
| One digest for both forms of variable | +1 | yes, since the rule now stands once |
| One way to take the list's locks | +1 | yes, likewise |
| Split the list's check, of 568 lines, into its core, the commit, the named files and the loaded code | +54 | yes. The new lines are imports and headings |
| One function for C's single steps, whether their result has a fixed size or not | -9 | no: it had to ask which in five places, and read worse |

Logic that was written twice was short, so a shared function cost about as much as the copy. I had also expected C and Python to repeat each other, since both lend the world to its own step.
But only the idea is common. Python must give up the GIL, keep a step's exception and wait for other threads, while C has only a lock and a status.

These would save more, and were not tried, since each takes something from users. Together they are still under 900 lines.

| what could go | lines | what would be lost |
| --- | --: | --- |
| `identity/stdin.rs` | 314 | standard input for rank 0. Even to refuse only a job that reads it takes part of that |
| `identity/way.rs` | 118 | an input whose folder is swapped would give a mixed answer again |
| the search in Python's `pickle.rs` | about 85 | each step would pickle every variable that it opens |
| `new_once`, old checkpoints and the old records of builds | about 250 | earlier releases' folders under a ported program |
| `restore` and `save` of the undocumented `WaveBuilder` and `Carry`, which only tests call | about 25 | programs from before tapes |

## Why the estimate was wrong

What goes was estimated well. Files of 4,002 lines were deleted, besides the one that moved. The agent's old `sources` also had 347 lines of inline tests, which do not count here.
What comes was estimated at under a third of its size, for four reasons.

- **The prototype was a layer of Python over the old package.** It showed nothing of the cost in Rust, C and C++. Those had few guesses to delete, and grew by 1,305 lines. A C step needs a
  callback, room for its result and a world that can be entered again. Each kind of variable and each array that a tape opens needs a form in four languages.
- **New abilities were counted as free.** Standard input, `write`, `retain`, sums that survive a resize and the results of loops replaced nothing. The first two alone are about 450 lines.
- **An exact rule is short to state, but not to enforce.** "Values cross by copy" and "a borrow dies with its step" took as many lines of Python's binding as the guesses had, since a step
  must stay cheap and the collector must decide nothing.
- **The first version had holes.** It was about 120 lines shorter than `30f970d`. Models that had written none of it then found wrong answers and needless refusals, and the fixes took about 940 lines:
  675 for the list, and 266 for steps. The deleted code had been through such reviews, and the estimate for its successor left no room for one.

So a count of lines does not show what was gained, which is that [the old wrong answers](bugs/README.md) are gone.
