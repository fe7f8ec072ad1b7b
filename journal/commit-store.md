# One log-structured store a machine, and when to fill it

**The problem.** A commit may be gigabytes from 16 ranks, a few bytes from each of 4,096, or one of 28,602 in a quarter of
a minute. Syncs must not grow with the ranks, an agent must stay under 16 MiB, and the disk must stay bounded.

## Layout

| option | verdict |
| --- | --- |
| A file for each rank or stream | Thousands of syncs a commit. Not built. |
| A file a commit, copied whole to the buddy | Copies must then be compacted in step, and a rank cannot move by itself to a new machine or P. Not built. |
| Slots that grow in place | Needs no merging, but rewrites pages that hold committed bytes. Not built. |
| Shared data files with an index; copies are the cuts themselves | Chosen. |

Each machine lays out and tidies its own files, so machines share only the content of streams. A second copy is a cut sent
on, and a catch-up is a cut from nothing. The agent has no buffer for a rank: it reserves a block in the file and writes
pieces as they come, with a running checksum. An extent holds a counted reference to its file, so a file is garbage when
its count is one. Readers, copies and half-written cuts need no other pinning.

The ledger was first to be two slots written in turn. A flipped bit in the newer one would then look like a torn write, and
take the job back a commit in silence. Each slot now holds two copies, for the same single sync.

## Merging small blocks

`--commit-every 1` makes an extent a rank a round, so runs of small ones are merged. Most are a journal's, and die at the
next image. Sparing the blocks written since the last tidy-up, unless they are under 512 bytes, took `ising-1m` at P = 4
from 818 MB written to 773 MB, with the agent at 7.2 and 7.1 MiB. Before that change, `ising-10m` at P = 16 put its 28,602
cuts in 608 commits, with the agent at 13.1 MiB.

## Pace

The first pacer learnt a commit's cost by paying it. On `ising-91m` at P = 16 it ordered a cut blind at 9 s. That cut was
most of the 4.7 GiB that the job wrote, and the build took 33 to 37 s against 14.6 s with no commits.

The guess was that ranks were waiting for the disk. A look at the threads in a later run, with a 19 s build, said otherwise:
for the 3 to 4 s of the cut, both threads that drain ranks were on a core, copying into the page cache, and the disk thread
was mostly idle. Two changes followed, and were not measured apart:

- Large edits go to four files from four threads, since a file takes one buffered writer at a time.
- The pacer guesses the next cut from how much the ranks' memory has grown, and keeps its tenth of the run by that guess too.

The price was that a job whose state grew faster than 100 MB/s a machine could lose up to a minute. That guess has since
[been dropped](cost-of-commits.md).

## The bound on running ahead leaked

The test of 10,000 small cuts failed once on a busy machine, with an agent of 24 MB, and then in 15 of 16 copies run at
once. The first guesses were that tidying starved, or that the allocator's arenas fragmented; one arena changed nothing.
The agent stopped reading a rank that was 256 cuts ahead only *between* cuts, but every read went 4 KiB past the end of a
cut, and so began the next. While the socket stayed full it rarely stopped. Answers were never at risk, but memory and
disk grew with the backlog. A rank that is held back is now read only to the end of its present cut.
