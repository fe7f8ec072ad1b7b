# Retained layers on the disk

**This is a design on paper. None of it is built.**

## The problem

A rank's layers lie back to back in one buffer, the `Arena`, which is charged in full. A job whose layers outgrow the budget stops with status 3, though it reads them in sweeps, and though each commit has
written the same bytes to the disk already.

The aim is that layers of four times the budget replay with the same bits. That should take at most twice the time, or 1.2 times what the disk needs, under a cgroup that counts the page cache.

## The design

The arena's bytes become a `Shelf` with `Shelving::Lasting`. No call changes in any language. The propagator's routes already lie on a shelf, and `prepare_replay_of` already takes a record's bytes from its caller.

| part | today | then |
| --- | --- | --- |
| place | `rounds/src/layer/arena.rs` | the core, above `shelf`. `rounds` keeps `Handles` and the format of a record, and is handed bytes |
| a string | | whole records with their framing, sealed from 32 KiB on. A larger record is a string by itself |
| finding a layer | a mark for every few records | the first handle of each string, and marks for the string at hand |
| the newest layers | | are read from the shelf's tail, as [a solver's shelf](a-shelf-for-solvers.md) does. A build replays each layer just after it retains it |
| a commit | `Arena::image`, `saved`, `mark_saved` and a stream of its own | `Shelf::save`. Those go |
| a resume | reads all layers | reads the index |

**The string at hand stays.** Its checksum is tested when a sweep comes to it, and not for each layer. So a light layer costs what it costs today. `finish` looks its record up again, and finds it there. A suspended replay
or an `OpenLayer` has unpacked what it needs, or must hold the volume: check each of the five callers of `record` and `records`.

**Reading ahead** follows the handles, and not the replay's `Direction`: a solver with pairs replays `Both` ways in both sweeps. If the last string was a later one, the sweep goes backward. `ShelfReader` orders a run from its
first volume on, so it needs a descending run. A solver's shelf gets by with half a window. A volume that leaves is chosen by a fixed scatter, and not by age, so a quarter of the layers stays through every sweep.

**Appending must keep the reader.** Today `seal` needs the index to itself, so a reader is made anew after each append. For a build that also replays old layers, put the index under the stock's lock.

**Dropping:**

| layers | how |
| --- | --- |
| the last | `truncate`. Copy the live part of a cut string back to the tail |
| the first | a new `Shelf::forget_before`, which frees whole volumes. An `Edit` can already keep a range that starts past 0 |
| in the middle, as a freed tape's | leave their bytes. Once half are dead, copy the live ones to a new shelf |

**Journals** need nothing. They start from the last image, and the store leaves a stream as that had it until another cut edits it. The test of a solver's shelf resumes in just that way.

**The budget.** Layers then borrow their room, and are charged only the tail, the largest string and the index. `declare`, `plan` and the refusals must count them with `ShelfNeed`, as they count a plan. `stats` must keep its sums as layers
are retained, since it reads all of them today.

**Old folders** have the same bytes in the stream of layers. Read it once, in pieces, to make the index, and adopt it as the shelf's stream. Nothing is rewritten. A resize reads old ranks' layers by `OldLayers`, which needs the new stream's name.

## What to expect

This is an estimate. At 2.6 million terms and P = 4, a trial's layers took 13 MiB a rank, and a gradient reads them twice. With three quarters on a disk of 1 GB/s, four ranks wait at most 0.08 s, beside 0.5 s of work. A sweep that only adds is bound by the disk, which gave a solver's shelf 0.5 to 2 GB/s.
Measure `uniform-90m` and `own_arrays` with `benchmarks/least_memory.py --at`, and light layers in memory before and after.

## Rejected

| option | why |
| --- | --- |
| Map a file, and let the kernel page | The budget could not see or bound it, the kernel reads ahead only forward, and a damaged page is a signal. |
| Leave the arena, and evict what a commit has stored | It frees nothing before a commit or under `--no-commit`, and it is a second shelf. |
| A string for each layer | A light layer has under 100 bytes, and would pay 12 more and a checksum at each replay. |
| Keep the layers last used | A sweep longer than the memory then misses every time in one direction. |
| Have the solver say which layer is next | Handles already say it for sweeps. Add a hint only for a solver that needs one. |
| Leave it to `pack_layer` and a solver's shelf | That works in Rust today, but a default that stops at status 3 is the fault. |
