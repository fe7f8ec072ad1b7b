# Few large classes piled up on one rank

**How it showed.** On a circuit whose first layers make most of its terms, the worst rank had been seen to stay level from P = 256 to 512 while the median fell. [Three guesses](../a-small-agent.md#uneven-circuits) had not shown it again.
So I ran the large shapes of `benchmarks/shapes.py` at P = 256. The worst rank was within a tenth of the median in four, and 1.3 and 1.5 times it in `scrambling` and `one-coset`.

**The cause.** A stage ends when its largest class nears the limit. In most circuits the typical class is far smaller. But commuting gates on a full coset make every class as large as the largest:
4 million terms were 1,024 classes of 4,096. A hash gives each of 256 ranks four in the mean, and some eleven. With 512 it is two and seven. Up to 64 ranks such classes are dealt out by their sizes, but the survey's 256 parts are too few for more.

**Options.**

| option | verdict |
| --- | --- |
| A lower limit on classes for many ranks | Every circuit would have more stages, though few have this fault. Not built. |
| More parts to deal out | The reduction of each stage would grow with P. Not built. |
| A linear hash of the coset | It is even only on a full coset and a power of two. Not built. |
| **Shorten a stage whose survey shows a wide spread** | Kept. The survey already estimates that spread, and a flood already shortens a stage before any row moves. |

These are single runs of a test build on four cores, without commits. The spread is a rank's standard deviation over its share.

| `one-coset`, shortened at a spread of | P = 256: worst, MiB | median | rounds | CPU, s | P = 512: worst | median | rounds | CPU, s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| never | 4.66 | 3.23 | 59 | 13.3 | 4.15 | 2.82 | 52 | 17.3 |
| **a quarter** | 3.68 | 2.70 | 66 | 15.3 | 2.76 | 2.26 | 66 | 22.0 |
| an eighth | 3.56 | 2.72 | 71 | 15.7 | 2.77 | 2.27 | 66 | 23.4 |

I had expected the median to rise, with more stages to keep. It fell, since a smaller class also makes a smaller block.

**The cost.** Such a circuit takes 15 to 60% more time on over 64 ranks, and its last bits change. `scrambling` went from 4.74 to 4.17 MiB at P = 256, in 249 rounds for 254.
`ising-10m`, `hub` and `chemistry` kept their numbers of rounds there. A deviation under 2,048 rows is left alone, or the first small stages of every job would be cut.

**The test.** `few_large_classes_do_not_pile_up_on_one_of_many_ranks`. The worst rank of its job was 1,592 KiB above the median, and is 692.
