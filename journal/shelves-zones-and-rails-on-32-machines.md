# Shelves, zones and rails on 32 machines

## The questions

On one host, placing groups by their outputs cut an evaluation's bytes between 32 machines from 3.4 GB to 0.74. But there all machines share the cores, the network is loopback, and they have one disk. So only separate machines can say:

1. Does that halve an evaluation's time, or does latency decide?
2. Are rails no worse where 16 ranks and their router share one core?
3. Now that commits share the shelves' bytes, how much of a build of 1.16 billion terms can a crash lose, and what do commits and a lost machine cost?

The targets are set for 32 one-core machines at P = 512, so that is the cluster.

## The first answer: `9e26919` against `30f970d`

That commit had the first versions of the shelf, the zones, the pool of rows, the table of zeros and the rails. It lacked the zeros' incremental save and their homes, the faster replay, and the
pruning's single exchanges. The machines were virtual, and their traffic went through tunnels that use their one core. In one sample of the build, the fastest was idle 67% of the time and the slowest 11%, and up to 17% of a core was stolen. They were slower than those of
[the earlier runs](separate-machines.md), so only figures in one row compare. `benchmarks/hosts.py` ran the two in turn, with default commits and no errors. The shapes have seed 5113.

| job | runs | build, s | evaluation, s | worst rank, MiB | written, GB |
| --- | --: | --- | --- | --- | --- |
| `ising-91m` | 2 | 29.9 to **41.8 and 48.7** | 3.9–5.6 to 2.5–5.4 | 10.88 to 9.52 | 11.2 to 14.5 |
| `lattice-large` | 1 | 20.6 to 22.1 | 2.94 to 2.07 | 3.61 to **3.80** | 2.1 to 2.4 |
| `hub-large` | 1 | 8.5 to **13.6** | 1.18 to **1.44** | 3.35 to 3.17 | 0.8 to 1.0 |
| `zipf-9m` | 1 | 7.6 to 8.6 | 7.0 to 7.5 | 2.97 to 3.04 | 0.8 to 1.2 |

1. **Latency and the slowest machine decide.** An exchange of 8 MB in all still took a median 34 to 39 ms, about 20 of them after the last rank was ready. One machine came last in 49 of 126.
   Four and a half times fewer bytes gave about 1.3 times the speed.
2. **Every build was slower,** which no run on one host had shown. Pruning with placement took 15 to 22 s where it had taken 6. Its posts had late lanes, so each stage took six spreads and a reduction.
   Without commits, and under a profiler, the build took 38 s, against 49 with them. The kernel and the tunnel took over half of a machine's busy time.
3. **The large build was still not saved.** `benchmarks/saving.py` ran once. The build took 411 s, and no commit came between 8 and 294 s. An answer took 12 to 14 s, and 39 with a frozen machine:
   4 s to notice, 8.5 to resume, and the evaluation again. The bits were the same. The release was not run at this size on these machines.

The wrong guess was that bytes were the whole cost between machines. A round costs these machines 20 to 40 ms whatever it carries, and the placement had added 64 rounds to the build.

## The second questions

Since then the pruning's posts take one exchange each, most notices stay on their machine, cuts save only what changed of the zeros, and the pace prices them anew. Rehearsals in namespaces share one host's cores,
so they cannot show what a round or a second copy costs a machine with one core. Is the build still slower than the release's? And how much of the large build can a crash lose now?
