# Predicting the worst process's peak

## The problem

A prediction has two neighbours. It must be above what the account charges, or a job is accepted and then refused in
mid-run. And it may be at most 1.5 times the resident peak, or users buy machines that they do not need. The first one
added up every buffer that a solver might have, with round figures, before waves existed.

## Method

Random `synthetic` jobs (pattern, 20,000 to 4 million terms a rank, 1 to 30,000 layers, one sender in 1 to 100,000,
spread) were planned and run, with a throwaway patch that printed the account's peak and the arena's size. That
compares each part with its own truth. Errors in the total cancel too easily.

| model | jobs | P | below the charge or the peak | over 1.5 | range |
| --- | --: | --- | --: | --: | --- |
| phases, and layers from the record's layout | 60 | 1 to 8 | 5 | 2 | 0.87 to 1.75 |
| with gaps in runs, hot keys in waves, huge pages | 140, the first 60 again | 1 to 8 | 0 | 1 | 1.03 to 1.63 |
| the same | 30 fresh | 16 to 200 | 0 | 1 | 1.10 to 1.51 |
| the same, release build | 100 fresh | 1 to 8 | 0 | 2 | 1.06 to 1.66 |
| with uneven layers weighed by their entries | 80 fresh | 1 to 17 | 0 | 0 | 1.03 to 1.48 |
| the same | 8 fresh | 128 to 300 | 0 | 0 | 1.13 to 1.26 |

A margin of 3% on the rounds came after these, since one job was within 0.5% of its charge. The tests in
`end_to_end/memory/accepted.rs` draw other jobs, and run the bundled workloads with their predictions as their budgets.

## What was wrong

- **Phases.** Loading, sorting, building and evaluating free each other's scratch, so the peak is their largest and
  not their sum. Below about 100,000 terms a rank the largest was usually loading, with its full pass of 65,536 keys.
  That pass did not shrink with P until it held a rank's whole share, and `xor-90m` fell only 1.22 times from 1,024 to
  2,048 processes (5.64 to 4.62 MiB). The prediction's parts showed why. A pass is now a quarter of the share, within
  4,096 to 65,536 keys, and the same points are 5.32 and 3.86 MiB.
- **Sources are nearly free** when they are runs of slots, which halves a layer. But the guess that `xor`'s are runs was
  wrong: it drops senders without a destination, and the gaps cost 9 bits an entry. Layers came out 29% short.
- **A wave has its hot keys in every step**, not once. Rank for rank, a sparse `zipf` wave is far less even than a
  dense layer.
- **Four large buffers in place of two.** Writing down what a replay holds showed that a light layer swapped the
  buffers of a heavy one into other roles, so the next heavy one grew two more. The mover was fixed, not the formula.
- **Replays in both directions** were assumed for every shift round, which put one-way solvers at 1.7 to 1.8. The solver
  now says so itself, through the size of its values.
- **Rings and the journal** exist only in some launches. They are parts that the launcher takes off or adds.

## What is left

A job that sends less than about half a megabyte a rank never touches all of its rings, and they are charged in full.
Its prediction is up to 1 MiB high, which on a 2.6 MiB process was 1.66 times. Charging rings as they fill would need
the job's total traffic, which a library solver does not declare. Filling them in advance would only pad the figure.

The process itself is a constant for the `hashferry` binary, and assumes that it was linked statically.
