# Ten billion terms

The target is a gradient of ten billion terms on 128 one-core machines that a cgroup holds to 2.5 GiB each, through the loss of 16 and with one slowed to a quarter.
That is 34 bytes a term, and 30 once the rack is gone. `benchmarks/largest.py` runs it, and was first tried on one host.

## The rehearsal's questions

On one host all machines share a page cache, a disk and their cores, so it cannot answer these:

1. Does a machine with 72 million terms stay within 2.5 GiB through the build, and when it takes over the ranks of a lost eighth? Is a host at a quarter of its speed then dealt with, though memory is nearly full?
   1.16 billion terms on 16 machines have nearly the load a machine of the real run.
2. What do the same terms take on 32 machines, with today's code? The real run's times are held against that. The two also give the value at two P.

## The rehearsal: `a130c89`

One run each, with 16 ranks a machine. Both gave 1,160,136,918 terms, and the same value to its last bit at `[0.7, 1.4]`. Its two neighbours differed by one or two units in the last place.

| machines | build, s | an answer, s | read for it, MB a machine | worst rank, MiB | most that a machine held, GiB | its disk, GB |
| --: | --: | --: | --: | --: | --: | --: |
| 32 | 281 | 9.0 (8.0 to 11.7) | 0 | 80 | 1.25 | 2.8 |
| 16 | 501 | 16 to 18.5; the first 25 | 206 | 137 | 2.10 | 5.5 |
| 14 of those | | 18 to 19 | 906 | 119 | 2.18 | 6.1 |

Two of the 16 were destroyed in an evaluation. The job had resumed 25 s later, and that answer took 60 s. One more was then held to a quarter of its core. It was named after 10 s, and answers took 36 s.
**Its ranks moved only after 302 s,** and the move took 42 s. No bit changed.

## The real run's question

Does all that hold with nine times the terms on eight times the machines? The network is the unknown: each round waits for the slowest of 128, and more of its bytes leave their machine.
The counts at 47, 166 and 1,160 million terms suggest `"max_weight": 16` and `"min_coefficient": 3.9e-6`. The rack and the phase were drawn at random: the last rack, in an evaluation.
The first rack was not in the draw, since it holds the client.

## The question for a thousand machines

Do 16,384 ranks on 1,000 machines start, and resume after losing one, within 15 s? Is the worst rank of a billion terms smaller there than at 4,096?
On one host a tiny job starts 16,384 ranks in 2.1 s, and the simulation resumes in 5. Neither has a real network, and one host cannot hold that job. The target names 1,000 machines, so it is run once on those.

No more than 500 machines were to be had, so the same questions go to 500, with 32 or 33 ranks each. They stay open for 1,000.
