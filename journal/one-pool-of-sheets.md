# A row that moves is held once

## The problem

Rows lay in bins by length. One that moved was dealt into a pile, copied from there into a bin, and kept in both until the stage's verdict, since the piles were what a
stage was undone from. That was 10 to 19 bytes a term on lattices, hubs and scrambling circuits. With the record on a shelf it was the largest thing left, and it was why
the value alone took 68 bytes a term on the scrambling circuit, where paulistrings-rs takes 36.

Figures are from a shared virtual machine with Zen 5 cores, at seed 907 unless they say otherwise. Its load was 50 to 400, mostly on other cores than those timed, and
times differ by 10% between runs. Memory does not. [The build's speed](build-by-vectors.md) has the final times.

## The options

| option | result |
| --- | --- |
| free each sixteenth of the piles once it is taken | an earlier prototype. It saved the bytes, but page faults made builds 1.2 to 1.4 times as long |
| bins and piles that share one pool | on paper the same bytes with no faults. It keeps the copy from pile to bin, which took 14 to 16 ns a row |
| **no bins: a row stays in its pile, and a sweep rewrites all rows** | chosen. One copy fewer for a row that moves, and one more, in the cache, for a row that stays |
| never give a stage up, and take a large class through it in several steps | not built. Other classes would sit out those steps, and the replay's cosines assume that stages do not overlap |

Bins had one virtue, that a loop knew each row's length. Without them a row starts where the last ends, which is a chain of eight cycles. Reading four sheets side by side hides it.

A sheet has a label, which says what parts its rows have. Three savings came of that for a few lines each:

- Rows afresh have no visit, which is 5 bytes of 17 to 23.
- A row that stays drops its first order's largest path once that can never ask. A path only shrinks, so no count changes.
- Rows that are too small to ask get sheets of their own, which the search for askers skips.

## What each part gained

The worst rank for the value alone at P = 16, in MiB:

| | lattice | hub | scrambling | Hubbard | `ising-91m` |
| --- | --: | --: | --: | --: | --: |
| the release | 34.2 | 29.3 | 46.3 | 30.6 | 51.7 |
| the pool, with no visits | 25.2 | 21.0 | 25.4 | 27.1 | 32.6 |
| passes of 256 KiB for 1 MiB, by themselves | -1.2 | -1.6 | -2.2 | -1.6 | -1.8 |
| uneven classes dealt out, by itself | 0 | | -1.3 | | |

I had guessed that the rows would then be nearly all. A count of the lattice's buffers showed 13.8 MB of rows beside 2.0 of undo log, 1.2 of filter, 3.8 of frames and 3.3 of process.
So the log now borrows the filter's memory, the filter is reduced in pieces, and passes on up to 64 ranks are smaller. They cost no time that showed on one host, but they double the rounds there.

In a recorded build the log was still 4.7 bytes a term, since 30% of a lattice's rows are paired in a stage. It is written once and seldom read, so it overflows to a shelf.
With ample memory that costs page faults, about 3% of the build by its share of the shelves' bytes. A buffer that was kept for such budgets would make a rank's charge depend on its budget.

The least memory for a gradient at P = 8, in bytes a term. The first row is the release's resident size, and the second what `plan` now asks for, with the record on its shelf:

| | lattice | hub | scrambling | wide | a parameter a gate | dense keys | many pairs | large observable | chemistry |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| the release | 60 | 49 | 51 | 63 | 70 | 165 | 207 | 51 | 53 |
| now | 32 | 33 | 29 | 35 | 34 | 106 | 99 | 32 | 50 |

The release's first four are from the earlier prototype's runs. At seed 7741, which nothing was tuned on, the first three now take 35, 32 and 29. The aim was 34.

## What failed

| tried | result |
| --- | --- |
| a label with the union of a sheet's key bytes, so that a sweep skips it | no gain on the wide chain, the one shape with such locality. I folded its 104 bytes onto 64 bits, and two stages test half of those. Unfolded it would skip under half of the sheets |
| leaving out first orders that are 0 | nothing on the chemistry circuit, where hardly any is. It stays, since it also spares rewriting all rows when the first small angle comes |
| sweeping settled terms again when they are read | a bug. A sweep in place had been harmless, but this one reorders rows, so reading a grown job's terms moved the last bits of its next step. The tests of grown jobs caught it |

## What remains

A chemistry row is a visit, a value, a first order's sum and a key of about 13 bytes. Two thirds of the release's memory would need the sum in single precision. It would be rounded where stages
end, which depends on P, so counts would too. A wide row spends 13 of its 31 bytes on saying which bytes its key has, and a second level of such bits would save about 9.
