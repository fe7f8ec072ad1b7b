# Retained layers on the disk

## The problem

A rank's layers lay back to back in one buffer, which was charged in full. A job whose layers outgrew the budget stopped with status 3, though it reads them in sweeps, and though each commit had
written the same bytes to the disk already. A lab's trial met that with 10 MiB.

The aim was that layers of four times the budget replay with the same bits, in at most twice the time, under a cgroup that counts the page cache.

## The design

The records now lie on a [shelf](shelf.md), like a propagator's plan. No call has changed in any language. `hashferry-rounds` makes and replays records, and the core's `Arena` keeps them.

- **A string is up to 64 records or 16 KiB,** and stays at hand with a mark for each record. So a light layer pays for a fetch and a checksum once in 64.
- **A full string is sealed only at the next append,** so a build that replays its newest layer reads no volume.
- **The direction of reading ahead follows the handles,** and not the replay's `Direction`: a solver with pairs replays both ways in both sweeps. A solver's own shelf shares that code.
- **The stream has the bytes that it always had,** and no index. A resume reads it once to find the strings, as it did before, and the shelf takes the stream over as it lies. So old folders need no migration.
  An image now names that stream and its first useful byte, which makes format 7.
- **Cuts hold the open string too.** Sealing it at each cut would have made the index, and so the reported routing bytes, depend on where commits fall.

### Dropping

| layers | how |
| --- | --- |
| the last | The shelf is truncated, and what is left of the cut string is open again. |
| the first | Their volumes leave memory at once. The stream keeps them until they outweigh the rest, which then moves to a new shelf. |
| in the middle, as a freed tape's | They stay until they take 1/32 of the rest, which then moves likewise. |

The design on paper shortened the stream from its start, as a cut's edit can. But a deposit cannot, and a stream with deposits cannot be edited so. **So a sliding window of layers now writes up to twice its bytes, and takes up to twice the disk.**
Where a volume is forgotten before the stream has it, the stream gets zeros. The other way was an offset between the shelf and its stream, through the shortcut, the plots and the mending of a lost copy.

### What I had not foreseen

- **A job with no disk must not get larger.** A sealed volume is a copy of the tail, and a reader charges for the largest. With three layers of 4 MiB that would have been 20 MiB for 12. So with no disk a swollen tail becomes the volume with no copy, and the reader charges nothing.
- **Closing the queue of direct reads takes tens of milliseconds,** and each sealed string ends a reader. So a sweep opens one only after 16 MiB.
- **Readers know volumes by number.** Removing the forgotten ones from the list would have had the window hand over the wrong volume. They keep their places.
- **`plan` has two figures now.** It first gave the one with all layers whenever that fitted, so as to change nothing for jobs that fit. But the manual calls its figure the least budget, and a tester found that checks which relied on that had silently become looser. So it always gives the least. `declare` returns a peak, and keeps the first rule.
- **The shelf's code took a small synthetic rank 1% past its plan.** Such a rank now sheds the code of its start, which saves 300 KiB. Shedding after each phase saved 650, but plans were then over 1.5 times the peaks, and their constants need fitting anew.
- **A drop can fail now,** since it may read the disk, and its calls return nothing. The arena keeps the error for its next use, or for the next cut.

## Measured

`benchmarks/layers_on_disk.py` on 16 cores of a quiet EPYC, without link-time optimisation, three runs in turn. The cgroup counts the page cache. The disk reads 2.2 GB/s, and its host may cache it.

| P = 16 | layers a rank, MiB | peak, MiB | build, s | an evaluation, s |
| --- | --: | --: | --- | --- |
| 9 million terms and 900 million entries, in memory | 169 | 181 | 6.0, 5.6, 5.6 | 3.07, 2.86, 2.14 |
| with a budget of a quarter of that | 169 | 34 | 6.0, 5.9, 5.6 | 3.34, 3.64, 3.50 |
| `uniform-90m`, in memory | 190 | 296 | 8.1, 7.6, 6.4 | 3.21, 3.30, 2.44 |
| at the least budget | 190 | 110 | 8.4, 8.0, 7.1 | 4.20, 4.24, 4.64 |

That is 1.1 to 1.9 times as long, with the same bits. An evaluation reads about 5 GB, which takes this disk 2.3 s.

Jobs that fit were timed in turn with the commit before, three times each. No difference passed the spread, which is about a tenth.

| an evaluation, s | before | after | peak before and after, MiB |
| --- | --- | --- | --- |
| the first job above | 2.98, 2.99, 2.72 | 2.84, 3.00, 2.90 | 180.1, 181.5 |
| `zipf`, 9 million terms | 0.25, 0.23, 0.22 | 0.21, 0.25, 0.20 | 30.1, 30.0 |
| `xor`, 9 million terms | 0.21, 0.17, 0.18 | 0.17, 0.22, 0.18 | 21.0, 21.6 |
| 20,000 layers of 32 entries, P = 4 | 0.09, 0.13, 0.08 | 0.11, 0.10, 0.09 | 3.1, 3.2 |

## Rejected

| option | why |
| --- | --- |
| Map a file, and let the kernel page | The budget could not see or bound it, the kernel reads ahead only forward, and a damaged page is a signal. |
| Leave the buffer, and evict what a commit has stored | It frees nothing before a commit or under `--no-commit`, and it is a second shelf. |
| A string for each layer | A light layer has under 100 bytes, and would pay 12 more and a checksum at each replay. |
| Keep the layers last used | A sweep longer than the memory then misses every time in one direction. |
| Have the solver say which layer is next | Handles already say it for sweeps. |
| Leave it to `pack_layer` and a solver's shelf | That worked in Rust, but a default that stops at status 3 is the fault. |
| Write each volume to the disk as it fills, as a plan's are | Layers that are dropped before the next commit would be written for nothing. |
| Store the index, so that a resume reads nothing | Not built. It would spare a resume one sweep. |
