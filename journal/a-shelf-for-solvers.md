# A shelf for solvers

## The problem

The manual said that a solver's own engine could do all that the bundled ones do. In C, C++ and Python it had no shelf, so a table for each layer or the values of each step had to fit in memory.

`engine::Shelf` could not just be wrapped. It is written, closed and then read, and panics on any other order. Its name is a `&'static str`. And it restores from a `World`, which a declared `Part` is not given.
So `SolverShelf` lies in the core, and both bindings are thin.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| reading between appends | The newest arrays are read from the tail, and the shelf is never closed. | Closing at the first read. A solver that reads back what it has just added would make a volume, of a page at least, for each array. |
| what a read gives | A copy. | A pointer into the volume. It has no alignment, and dies when the reader moves on, which numpy cannot be told. |
| the direction | That from the last read to this one. | An argument, which says nothing more in a sweep and can be wrong. |
| a solver's own safe points | It names the shelf there, like any region. | Saving every live shelf. Python's collector would then decide what a commit holds. |
| structs in C | Numbers only. | Descriptions, as columns have. They can be added. |

None of the rejected ones was built.

## Where it met other features

- **Journals, a wrong guess.** A journal's commit rests on the last image, and a solver may have truncated its shelf since. I took that for a loss, and made every cut an image. Then I took the guard out to see the test fail, and it passed.
  A truncation is a deposit, and the store puts a deposit in no commit until a cut edits its stream. So the guard is gone, and the test in C kills a rank just there.
- **Restoring twice.** Two shelves would share a stream, and freeing either would empty it. A stream is now handed out once. One shelf under two names is refused for the same reason.
- **`test-resume`.** A stream is named after the safe point at which its job resumed, so that region is left out of the digests that it compares.
- **Resizes.** A declared shelf refuses like an array. With a solver's own safe points, the rule that old state must be read already refuses.

## What it costs

One rank in C++ adds 256 MiB, and then reads it backward, forward and backward again. Cells are the rank's CPU seconds and then wall seconds, as medians of three runs. They are from the dev profile on a busy virtual machine, with no cgroup.

| arrays | budget | adding | backward, at first | forward | backward again | peak, MiB |
| --- | --- | --: | --: | --: | --: | --: |
| 4 KiB | 1 GiB | 0.15, 0.16 | 0.05, 0.05 | 0.03, 0.03 | 0.05, 0.05 | 259 |
| 4 KiB | 64 MiB | 0.20, 0.22 | 0.11, 0.27 | 0.07, 0.13 | 0.09, 0.13 | 46 |
| 256 KiB | 1 GiB | 0.17, 0.18 | 0.02, 0.02 | 0.02, 0.02 | 0.02, 0.02 | 258 |
| 256 KiB | 64 MiB | 0.18, 0.20 | 0.07, 0.26 | 0.06, 0.17 | 0.06, 0.13 | 46 |

The slowest sweep took 0.50 s. C and Python were not timed.

A reader orders volumes in ascending runs, so a backward sweep looks only half a window ahead. The reader is made anew after each append, so a solver that alternates appends with reads of old arrays pays for that each time.
[Layers on the disk](layers-on-disk.md) need both mended.
