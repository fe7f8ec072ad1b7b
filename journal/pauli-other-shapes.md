# `pauli` on other shapes than the kicked Ising jobs

## The problem

The workload had been tuned on one circuit. On the shapes of `benchmarks/shapes.py` it missed its targets against
monoprop, which are 2 for the build and 3 for an evaluation. A count of what rank 0 held at P = 16 showed why:

| job | terms | kept | kept ends | terms swept in a pass | layers with no kept pair here |
| --- | --: | --: | --: | --: | --: |
| `lattice-small` | 5,897 | 4,992 | 39,387 | 60,032 | 1,630 of 2,191 |
| `lattice-large` | 744,202 | 659,264 | 6.2 million | 8.8 million | 1,138 of 2,191 |
| `chemistry-small` | 9,239 | 512 | 1,011 | 9,344 | 3,300 of 4,000 |
| `ising-10m` | 629,740 | 381,056 | 3.9 million | 5.9 million | 1,671 of 3,178 |

Of the 131 ms that `lattice-small` took to build, 52 were pilots and 46 the ranks' work. Small evaluations spent half
of their time waiting for a partner. Large ones were bound by memory.

All times here are from 16 cores of a virtual machine whose other 16 were busy. One binary evaluated `lattice-large` in
0.21 s at one moment and 0.33 s at another, so each figure is compared only with runs taken in turn with it. They are
medians of two or three runs for large jobs, and of seven for small ones.

## What was kept

| change | job | before | after |
| --- | --- | --: | --: |
| Windows stored by key bit; flows summed by parameter; no round for a gate at which no term can ask | `chemistry-small`, build | 115 ms | 97 ms |
| | `lattice-large`, evaluation | 0.52 s | 0.44 s |
| Blocks filled by cohort | `lattice-large`, evaluation | 0.42 s | 0.36 s |
| | `ising-10m`, evaluation | 0.31 s | 0.28 s |
| A bound in place of pilots ([the size of a job](pauli-size.md)) | `lattice-small`, build | 126 ms | 72 ms |
| All of those, with no child process for the bound, and faster links | `lattice-small`, build | 112 ms | 48 ms |
| One prefetch with each term, and the saved values fetched early | `lattice-large`, best evaluation | 294 ms | 273 ms |
| No round in a replay for a gate with no pairs | `lattice-small`, evaluation | 8.2 ms | 7.2 ms |
| **No pairs that only create a dead end** | `chemistry-small`, evaluation | 12.1 ms | 4.4 ms |
| | `lattice-large`, evaluation | 0.33 s | 0.26 s |
| | `lattice-large`, worst rank | 97.6 MiB | 82.1 MiB |
| | `ising-10m`, worst rank | 63.9 MiB | 59.6 MiB |
| The build sweeps runs of awake terms in place, and spreads its prefetches | `lattice-large`, build | 1.87 s | 1.78 s |

**Dead ends.** Pruning kept a pair if either of its terms mattered afterwards. But when a term that matters creates a
partner that does not, it gains nothing, since that partner is still 0 at every point. The pair is then a cosine like
any other. This is exact, and it was found while looking for a way to shorten the chain of waits in `chemistry-small`,
where the 12 entries of the observable made such a pair in most layers. Pruning must know which terms a layer
created. A count for each layer would take 4 bytes a layer, and a tag a bit for each pair, so it reads each window's
layers forward once instead, and takes the highest slot so far.

**Cohorts.** A block is swept from the birth of its oldest term, and blocks filled in order of last use nearly all had
an old one. An earlier try at sorting the slots gained nothing ([cosines](pauli-cosines.md)), in one process. With 16
at once the bytes swept do count. Keeping one open block for each range of old slots needs no sort and no further pass.

**Idle gates.** The OR of all listed masks gives the gates at which some term may ask. A term that joins the list later
differs from its asker by a generator, so each gate that runs adds its own generator's mask. That costs one reduction
for 62 gates, and never misses a pair.

**Flows.** Gates shared a sum only if they shared a parameter and a scale, and the lattice draws a scale for each gate,
so every term took 62 additions a window. Nibble tables of `-scale · tan θ` make that about 16.

## What was tried and dropped

| option | result on `lattice-large` |
| --- | --- |
| A hash that is 0 on diagonal gates ([as before](pauli-owner-hash.md)) | Build 2.12 to 1.92 s, evaluation 0.35 to 0.32 s, worst rank 82 to 87 MiB. `lattice-small` evaluates in 5.4 ms, not 8.2. |
| Rings four times as large, so that a frame fits | 0.35 to 0.38 s. |
| Huge pages from 4 MiB on | Within the noise. The build of `ising-10m` gained 8% once. It would raise the peak at large P. |
| Huge pages from 8 MiB on, and `MADV_COLLAPSE` for the part that is already there | Build 2.04 to 2.09 s. |
| All 256 prefetches of a run at once, and none before the rotation | 0.35 to 0.41 s in one comparison, and 218 to 230 ms in a quiet one. |

These were weighed and not built:

| option | why not |
| --- | --- |
| List a term only for the gates whose sines are large enough for it | Candidates are just 1.66 times the asks on the lattice, and 1.32 times on `ising-10m`. The guess had been 6. |
| A dense working array for the terms that a window pairs, with no masks for the rest | Only a third of the swept terms are paired, but a window that pairs all would take 40 bytes a term, not 24. |
| Waves within a window | It suits chains of light layers, which dropping dead ends had already cut to a third. |
| Fitting only the hash's first four bits, so that large P stays even | A circuit with few X patterns would still put everything on a few ranks, and no cheap test tells. |

## The comparison's machine

It lacks AVX-512, and there the table lookups were scalar until they were given AVX2's byte shuffles. These are medians
of three on it, for the build and the last evaluation, with the library's own gains included:

| job, 16 processes | before, `75beef9` | after |
| --- | --- | --- |
| `ising-10m` | 1.78 / 0.514 | 1.38 / 0.256 |
| `ising-91m` | 16.6 / 5.67 | 13.9 / 4.43 |
| `lattice-large` | 2.71 / 0.747 | 1.79 / 0.405 |
| `chemistry-large` | 0.659 / 0.0242 | 0.428 / 0.0196 |

Spreading the prefetches of rotations and sweeps was tried next, in five runs each in turn. Evaluations of `ising-10m` took
0.305 s (0.270 to 0.403) against 0.333 (0.317 to 0.406), and of `lattice-large` 0.497 (0.456 to 0.586) against 0.552 (0.482
to 0.593). That is within the spread, so it was left out.

## Wrong guesses

- That the 62 sums were most of the backward sweep. Its share of the profile hardly moved: it was waiting for memory.
- That waiting in large evaluations came from frames larger than a ring. Larger rings changed nothing. Ranks waited
  between 16% and 35% of the time, so some cores were simply slower than others.
- That `chemistry-large` was too large for one of the programs, since a comparison had once not ended. Both finish it
  in seconds, on two seeds. The cause of that one run was not found.

## Left open

- An evaluation of `lattice-large` has the least margin. Its profile is 40% waiting and copying in exchanges, 29%
  random access to paired terms, 19% sweeps and 5% unpacking.
- The first evaluation still pays for fresh pages, at times as much as for the work.
