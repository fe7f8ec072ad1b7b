# Parity for saves

## The problem

A build's state peaks at 47 bytes a term, but its disks held 155 to 220. At ten billion terms they ran out of room for saves, and a lost rack cost about 20 minutes.
Three things filled them: garbage that waited for a quarter of the store, a commit in mid-build that kept a dead record on two disks, and the second copy itself.

## Measured

`benchmarks/disk.py` ran on eight machines of one host, with `"errors": false` and [a large job's pace](../experiments/large-pace/README.md). Each cell is the fullest disk in bytes a term: up to the last save, and then with the plan's commit.
Every run of one job gave the same bits.

| | `ising-91m`, once | `ising-10m`, once | an angle for each gate, 7.9 million terms, twice |
| --- | --: | --: | --: |
| before: saves and commits | 125, 149 | 138, 138 | 179 to 207, 339 to 361 |
| with holes | 114, 121 | 105, 105 | 182 to 188, 327 to 328 |
| with holes, and streamed full copies in place of commits | 125, 125 | 105, 127 | 205 to 219, 347 to 349 |
| with holes and parity among eight | **70**, 109 | **73**, 113 | 147 to 158, 291 to 299 |

`ising-91m` ran at P = 32 on a host of 32 cores. The four rows took 36.8, 32.2, 39.3 and 36.3 s, too few runs to rank them. They sent 211, 213, 235 and 239 bytes a term, and wrote 225, 228, 267 and 220.
So parity costs what full copies cost on the wire, and keeps 55 bytes a term less. It was kept.

**The aim of 80 is met while the job builds, and missed at the plan's commit.** Two copies of the plan then lie beside the last cover, which may be from the start of the pruning.
Dropping the cover first would spare up to 55 of that, but a machine that was lost in those seconds would cost the whole build. So it goes only if the disk has less free than it stores.
**Half is missed for the generic circuit.** Its peak comes after its last save, with the plan's two copies, which parity does not touch.

A machine of `ising-91m` was destroyed with its disk, and started again empty. Its four ranks were rebuilt, and the job resumed 1.4 s after the loss. It had new parity 1.5 s later.
An earlier loss in that run came before the first parity, and went back to the first commit. Neither time says anything of a real network.

At the default pace with 200 Mbit/s for all machines, `ising-10m` peaked at 89 before the holes, and at 67 and 82 in two runs with them. The difference between those is how far its early commits got.

## Freeing room

| option | verdict |
| --- | --- |
| A file for each save's rewritten streams, and shortening the record's files | It works on any file system. But filings are deposits that are cut to nothing and written again, so their garbage lies at the front of a file. Not built. |
| Holes for the blocks that each cut drops | Every place that drops a block must say so, and none may still be read. Not built. |
| Holes wherever nothing refers to a file | Chosen. |

A file's `Arc` already counts its users. If the store's own lists account for all of them, no thread reads or fills it, and every gap is dead. So a list that is forgotten makes the file look busy, and frees nothing.

## One kind of save

Local saves and provisional commits now share a type, two jobs and one rule in the survey. The leader's second way of seating ranks is gone. Both files keep their names, so no folder needs a migration.

Fetching a save whole would have doubled a plan that it shares with the commit, and the next commit would have sent that again. So it travels as a difference from the commit's rank.
My first test of a move never moved: the price of a move still counted the commit that it no longer needs.

## The shape of the parity

| option | verdict |
| --- | --- |
| Stripes of whatever blocks a save adds | A dead block must stay until its whole stripe is dead, and each stripe needs a list. Not built. |
| Sending the XOR of old and new bytes | The machines need not agree on anything, but pruning would send the record a second time, and one slip would last for ever. Not built. |
| Columns of streams, by offset | Chosen. Parity follows from the save's bytes alone, so it is an ordinary stream, and is made again from the first row that has changed. |
| Parity as part of a save's vote | Every save would wait for the network. A slow one would then lose the bound on crashes too. |
| An heir that fetches seven chunks for each that it lacks | A spare would take in 29 GB for 4.2 at ten billion terms. In a chain, each link carries 4.2. |

A checksum for each chunk would not catch stale parity, since it would be as stale. So each stream has one, combined from its blocks' own, and the manifest names its save.

I first planned a price and an interval for parity. It sends what a commit would, so the pace can stay as it is: a cut that would have been a commit becomes a save with a cover.
Only the longest wait has changed, from 15 minutes to 2. That can cost over a tenth on a slow network. On [separate machines](ten-billion-terms-with-parity.md#what-saving-costs), saving later cost three fifths.

## What went wrong

- The last block of a parity stream was reserved too long on the machine with the longest stream, so it failed its checksum. The simulation showed it at once, as a return to the commit.
- A short job on a small disk made no commit until its state was too large for one, and saves need a commit beneath them. It now commits as soon as the disk looks small.
- Saves first went on until the disk was nearly full, which could leave no room for the plan. They now keep a reserve.
- Holes took bytes that a tidy-up had moved, while a rank still read them by their old places. It saw zeros and restarted, in 3 of 10 resumes of a deep job. Moved bytes now stay until their file goes (0 of 44). The simulation has no such reader.

## The simulation

It cuts the power at each hole, and destroys a disk at each change during two covers and during a rebuild, with a second strike once the job is covered again. Its chunks have 7 bytes, so its tiny streams fill several rows.
It catches four planted bugs: freeing what only the commit needs, dropping a save that has moved, dropping a cover early, and taking rebuilt ranks unchecked. Planted stale parity leads to the commit.

## Losses on one host

These ran on several machines of one busy host, with [a large job's pace](../experiments/large-pace/README.md) and `"errors": false`, once each. The figures are bytes a term on the fullest disk, where disks are ample.

| job | machines | fullest disk | command |
| --- | --: | --: | --- |
| an Ising circuit of 27 million terms | 12 | 68 | `benchmarks/lost_hosts.py --local 16 --spares 4 --rack-hosts 2 -n 24 --changes '{"min_coefficient": 1.1e-4}'` |
| the same, with two hosts or two racks lost | 12 | 77 to 90 | and `--strikes rack rack --over 56 --seed 6` |
| `ising-91m` | 8 | 77 | `benchmarks/disk.py --job ising-91m -n 32` |
| 9 million terms, with an angle for each gate | 8 | 181 | `benchmarks/disk.py --job ising-91m -n 32 --generic 1 --changes '{"min_coefficient": 1e-5}'` |

That Ising job took 32 s when calm, with parity every 7 s. Two strikes added 11 to 28 s in four runs. Each was noticed and mended within 4 to 10 s, unless the next fell within that time, and new parity followed a rebuild within about a second.

At the default pace on one core, eight hosts took 12% and 13% longer with saves than under `--no-commit`, and 54% in a third pair of runs that other work disturbed.

For 1.5 billion terms on 16 hosts, `plan --estimate` asks for 90 bytes a term.

[Separate machines](ten-billion-terms-with-parity.md) took far longer.
