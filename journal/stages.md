# Stages: the propagator's design

## The problem

Release 0.1.0 made one exchange for each gate, 4,036 of them for a gradient of `ising-91m`. On 32 one-core machines that
took 41 to 50 s, and the build 92 s, against 3.5 s and 14 s on one machine with 16 cores. One message there costs 2.3 ms,
so no transport could get under 9 s. The number of rounds had to fall.

## The roofline

Counted on `ising-91m`: 450 million pairs and 460 million visits in the build, of which 145 million start with a value
that is not 0. About 280 million pairs and as many visits survive the pruning, with 230 million moves.

| | rounds | bytes | on 32 machines, from plain TCP's 13 ms a round and 3 ms a million values |
| --- | --: | --: | --: |
| evaluation | 2 x 62 | 3.7 GB | 1.6 s + 1.4 s |
| build | about 600 | 18 GB | 8 s + 7 s |

Computing comes on top, since a machine has one core and a round is a barrier: 100 ns a visit is 0.9 s of an evaluation,
and 450 ns a pair is 6 s of the build.

## Decisions

### Terms have homes

Terms could have moved straight from one stage's rank to the next, with a directory off to the side. They go home in
between instead. The bytes are about the same, because every visit must reach the directory anyway, to count terms and
to link visits. What homes give:

- The lasting state is as even as a mixing hash makes it. Only a stage's transient can be lopsided.
- A stage can be tried and given up, since no home has learnt anything until all ranks are through. So no rule has to
  foresee how large a class will grow.
- A home's terms are a fair sample of all, so it sees a huge class before anything is sent.
- Terms that no gate pairs never move. `chemistry-large` sends 0.9 million terms for 3.3 million pairs, where sending all
  that are not 0 would have been about 60 million.

### Classes, not cosets

The plan was the key modulo the span of the stage's shifts. That had been counted at 1.6 to 2.9 final shares on the
fullest rank for `lattice-large`. But an X gate cannot move a term that has I or X on its qubit, and yet the coset lumps
those together. A linked set of gates acts on a term either from the start or never, so only the shifts of sets that act
need be divided out. It costs one more table lookup, from the mask to the coordinates that are free. With it, the lattice
and the Ising circuit run nearly all stages at the full 64 gates with no class over the limit.

### The same stages at every P

The first version limited a class to an eighth of a rank's share, so a small P got longer stages. It was changed before it
was timed: with one limit, the stages, and so all totals, are the same at every P. A count then carries over to another
P, and blocks always fit the cache. That needed the test for a class that is too large to be exact, so a block that
overflows is split between its classes until one alone does.

The least limit was 4,096 terms at first, and is 5,120, since `ising-91m` has ZZ classes just over 4,096. A class is the unit of a rank's scratch in every phase, at about 150 bytes a term, which at
P = 4,096 is half as much as all of the rank's data, so a lower one was tried. At 2,560 the jobs `ising-10m` and
`lattice-large` took only 2% to 3% more rounds, but `ising-91m` took 28% more.

### 64 gates

A mask is one word. That gives 62 stages on `ising-91m`, where unlimited ones were counted at 37 to 44, and 0.41 moves for
each end of a pair, where those had 0.39. So the limit costs rounds and hardly any bytes. Two words were not built: ZZ
stages already have classes of 2,000 to 4,200 terms at 64 gates, so the limit on classes would have cut about half of the
longer ones again, and that limit is set by the memory of a rank at P = 4,096.

### Cosines between visits

A term is scaled by gates that do not pair it, also between its visits. Options, on paper:

| option | why not |
| --- | --- |
| store each move's masks | 13 bytes a move |
| store each move's packed key | 17 bytes a term |
| sweep all waiting values once for each stage, at the receiver | the backward pass needs a flow for each waiting value, or a second route |
| the receiver applies them before its stage | it does not know which stage a value comes from until the pruning has passed that |
| the sender applies them, from its group's key and each visit's path | chosen |

The price is a pass over each later stage for each stage, so it grows with the square of their number. Its fixed part
was 10 microseconds at first, which made `chemistry-large` evaluate in 65 ms where the release took 16. Once the cache of
stages held only what waiting needs, so that all of them fitted, it was 11 ms.

### Small replays go to one rank

`chemistry-large` keeps 40,066 pairs. Stages are pruned last first, so rank 0 takes them for as long as they are small,
and a stage whose users are all there needs no round. Spreading them over one machine's ranks was not tried: every round
is a collective.

### Commits fall between evaluations

A cut within an evaluation writes every input, 1.8 GB on `ising-91m`. On 32 machines that took 1 to 3 s, and ranks waited
1 to 2 s for it. A commit between evaluations writes only the results. So an evaluation of 1 to 8 s passes no safe point
and is committed at its end. The expected time is rank 0's, broadcast, so all ranks agree. It steers only where commits
fall and how many points share a pass, and neither changes a bit.

## What each change gained by itself

Worst rank in bytes a term, with one process unless it says otherwise.

| change | job | before | after |
| --- | --- | --: | --: |
| free a stage's buffers when it ends | `ising-10m` | 72 | 60 |
| the same | `lattice-large` | 112 | 92 |
| terms go out in slices | `lattice-large` | 92 | 75 |
| tags and reports go in slices too, and a large block is freed | `lattice-large`, P = 512, charged KiB | 4,299 | 3,715 |
| each step of pruning a large stage frees its scratch | `ising-10m`, P = 448, charged KiB | 3,583 | 2,392 |

## Wrong guesses

- **That a replay would cost 50 ns a visit.** The first cost 145, and was no faster than the release on one machine. Four
  fifths of it was finding cosines, and it was bound by instructions, not by memory. See [the replay](staged-replay.md).
- **That packing and probing without branches would show.** Byte shuffles for keys, a hash with no branch on the length
  and an index probed by cache line together left `ising-10m`'s build at 3.2 to 3.5 s on 8 cores.
- **That two points in a pass would gain.** They took 3.0 s each where one alone took 2.5, and raised the peak at P = 512
  to 20.9 MiB. Passes now have one point, four or eight.
- **That a hash's lowest bit never picks a rank.** A class's tag carries a flag there, and one round routed by the whole tag.
  Unless P is a power of two, an owner's range can start at an odd hash, and that one class was then parted from its asker.
  No test saw it: it takes about 2^32 / P classes. `ising-91m` at P = 500 on 32 machines counted 450,101,991 pairs for
  450,102,011, three times, and the benchmark's check of answers refused the runs.
- **That a wide pass always gains.** Between 32 machines an evaluation of `ising-91m` is bound by bytes, not rounds. Eight
  points took 45 to 55 s, or 6 s each against 4 s alone, at 42 MiB a rank. The pass was cut in the middle, the cut held
  the ranks for 17 s, and the bound on lost work was waived. The independent check found it. A wide pass must now be
  expected to end within 8 s.
- **That a round's memory was its records.** It is about four times that, and a pass of 65,536 records is larger than a
  whole rank's data at P = 4,096. Hence the slices.
