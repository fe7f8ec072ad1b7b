# Commits of gigabytes

## The problem

Two aims pull against each other. A crash should lose at most 10 s, and a job with commits should take at most 1.15 times
as long as one without. The second looked met for `ising-91m`, at 21.2 s against 20.2 s. But that run had written 4 kB: the
pacer guessed that a cut would stall the ranks for a second a gigabyte, and put the first one off beyond the job's end. A
crash at 20 s lost everything, on a disk that could have stored the image in 2 s.

## Where the time goes

A test program wrote 2 GiB into the page cache in pieces of 128 KiB, with a file for each thread:

| threads | offsets | time | CPU time |
| --: | --- | --: | --: |
| 4 | odd | 0.23 s | 0.83 s |
| 16 | odd | 0.11 to 0.19 s | 1.3 to 1.5 s |
| 16 | multiples of 4 KiB | 0.16 s | 1.05 s |
| 16 | multiples of 128 KiB | 0.05 to 0.10 s | 0.65 to 0.70 s |
| 16, with `O_DIRECT` | multiples of 128 KiB | 1.45 s | 1.16 s |

So large cuts now drain on a thread for each core, into aligned blocks. A cut of 2 to 3 GB holds the ranks up for about a
quarter of a second. I had suspected the two copies through the socket and the checksum. In a profile of `ising-91m`, as
shares of all cores' time:

| part | share |
| --- | --: |
| writing into the page cache | 0.76% |
| the rank's copy into its socket, with all its other sends | 0.52% |
| the agent's copy out of it | 0.22% |
| checksums | 0.04% |
| syncs, on one thread | 0.19% |
| deleting files, on one thread | 0.17% |

Letting ranks write the files themselves would save the two copies, and put file and checksum code into every rank. It was
not built. The last two rows matter more than they seem to: with a rank on every core, the one that loses its core holds up
all. Large files are therefore deleted on many threads at once. Syncs are paced by the disk, so more threads would not
shorten them. What is left at a job's end is the disk's own time to discard the files, 0.17 s a gibibyte on this mount.

Sixteen threads were wrong for `--commit-every`. Small cuts share one file, so they spent 11% of all cores' time spinning on
its lock, and took the agent to 16.5 MiB. One, two and four threads took 10.8, 10.9 and 12.0 s at every round, and 8.5, 6.8
and 7.1 s at every 100. Four stay.

## When to cut

| rule | result |
| --- | --- |
| Put a commit off by ten times a guess at its stall | 22 s at risk in `ising-91m`. Dropped: only a measured stall may do that now, and the guess makes a cut earlier. |
| Take any cheap safe point from half the interval on | `xor-90m` stored 2.9 GB within the last 3 s of its life, for 7.5 s against 5.7 s. |
| The same, unless the solver's progress says that the job ends within 9 s | It stores nothing but its result: 5.4 s against 5.6 s. Chosen. A wrong word of progress delays the cut to 9 s and no more. |
| After a forced cut, wait half the interval for a cheap one | `ising-91m` missed the end of its build by a moment, and was cut in mid-evaluation: 10.6 GB in all. |
| Wait a quarter | 8.1 GB. Chosen. |
| Start a cut early by what the last commit took | After a cheap commit the next dear one is late: 12.1 s at risk in a test of the pacer. The last dear one now counts too. |

The figures of the product are in [the docs](../docs/speed.md#what-features-cost). Other work moved equal runs
by a fifth, so the choices rest on bytes and profiles more than on times.

What happens when a commit is late all the same is in [bounding-the-loss.md](bounding-the-loss.md).

## Left open

A job of 9 to 13 s with gigabytes of state pays for one whole image and has little time to spread it over, so it can miss
1.15. At worst the cut comes just before the end, and the last commit waits for a sync of data that it makes garbage.
Skipping that sync would mean voting for a cut without the ones before it, and was not tried.
