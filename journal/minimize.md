# Optimising at the cost of four builds

## The problem

UCCSD on LiH and H6, from zeros, took `752b25e` 2.6 and 3.8 s on 6 cores, and a loop around monoprop 1.0 and 2.8. The confirming build then made it
worse. Each build started its own ranks. A step that was taken back built its old point again. Each search forgot the curvature, and most of the
last steps only followed the differences between one build's pairs and the next's.

The target was twice monoprop's speed. It is missed. Four sets of five runs in turn gave 1.5 to 1.8 times on LiH, and 1.7 to 1.9 on H6. Those, and the
table below, had no commit before an answer. With it, one set gave 1.2 times on LiH and 1.8 on H6.

## What each part gains

Each cell has builds, evaluations and seconds, the median of three on 6 cores of a busy machine, without link-time optimisation. The counts repeat
exactly, and the times to about a fifth. Every row has the same engine. The last two jobs are from `benchmarks/variational.py`, which was
written after the rules had been fixed.

| | LiH | H6 | H6, cut off at 1e-4 | `ising` | `heisenberg` |
| --- | --- | --- | --- | --- | --- |
| before, with SciPy's L-BFGS-B | 7, 147, 2.10 | 11, 145, 8.26 | 23, 255, 4.08 | 24, 502, 2.91 | 9, 572, 0.85 |
| **all parts** | 4, 27, 0.48 | 4, 21, 1.47 | 7, 42, 0.88 | 9, 162, 1.01 | 9, 332, 0.66 |
| with new ranks for each build | 4, 27, 0.62 | 4, 21, 1.66 | 7, 42, 1.35 | 9, 162, 1.27 | 9, 332, 0.80 |
| with the curvature forgotten for each search | 4, 44, 0.67 | 4, 29, 1.81 | 7, 57, 0.94 | 10, 257, 1.49 | 12, 628, 0.99 |
| with no stop at the noise | 4, 27, 0.56 | 4, 21, 1.41 | 11, 70, 1.12 | 11, 173, 1.18 | 9, 332, 0.74 |
| with no confirming build before the last step | 4, 27, 0.50 | 4, 23, 1.55 | 5, 27, 0.64 | 9, 162, 0.86 | 9, 326, 0.72 |
| with a confirming floor of 0.1 always | 4, 23, 0.62 | 4, 19, 1.69 | 7, 39, 0.82 | 7, 150, 0.88 | 9, 330, 0.53 |

Confirming before the last step saves no time on these jobs. It stays for where it ends: by a state vector, 0.03 mHa lower on LiH and 1.6 mHa on the coarse H6.

Following the noise does harm. On the coarse H6 the old search reported -3.23686, under the exact ground state, where the true value was -3.23479. The new one
reports -3.23557 for a true -3.23516. On the fine H6 it ends 0.009 mHa higher than the old, and on the other nine jobs that were compared, as low or lower.

Three costs lay outside the search.

| cost | how it showed | gain |
| --- | --- | --- |
| the table of open files grew after the launcher's first thread had started | one `fcntl` of 27 ms in `strace` | LiH is ready in 75 ms, from 99 |
| each answer waited for a commit | 6.2 ms an answer, and 3.1 under `--no-commit` | 2.8 ms an answer. `heisenberg` takes 0.7 s, from 1.7 |
| the confirming floor asked for the search's last point again | the list of requests | one evaluation |

The second gain was given back. A replay changes no state, and no answer lost a bit without its commit. But answers then came while a machine could not
sync, which [the independent check](independent-check.md#after-the-new-rounds) forbids. `heisenberg` now takes 2.0 s. The other design is cf5307c.

## Building again on the same ranks

A request that says "build here" and later ones that rely on it would go wrong once the ranks went back to a commit before it, or under `--no-commit` to the
start. So every request after a `build` line names its build, and the ranks make it if they lack it. That doubles a request's bytes. The job's own counts go
into the notes when its build is left, so that a later launch can say `ready` without building.

A floor given in a line first held for all later builds. The last build of each optimisation needs the job's own floor again, and so started new ranks.

About 190 ranks were killed at random times in streams of 8 builds and their points: with and without `check`, commits, a kept folder and three machines.
Each stream had the lines of an undisturbed one.

## What failed

- **No slope floor in the second build.** That should halve it. H6 then took a fifth build and 1.74 s, and `heisenberg` twelve.
- **Searches that end at a hundredth of their promise,** in place of a thousandth. They save 6 evaluations on LiH and 3 on H6. Of eight jobs, three then
  took more builds, and one fewer.

## What remains

Builds are 65% of LiH's time and 73% of H6's, and there can hardly be fewer: the start, one step, the confirming one, and the one whose value is returned. On H6 six
ranks build 2.3 to 2.9 times as fast as one, and on LiH's first build hardly faster. Ranks wait for each other in half of LiH's samples and in three tenths of H6's. With no
waiting, H6 would take about 1.0 s.

Jobs of a few thousand terms lose to monoprop, which runs in the caller's process. A launch takes about 30 ms, and an answer crosses two pipes and all ranks.

## The log

A model that wrote none of this ran 84 drawn noisy jobs through 137 kills, and held each logged step against a dense matrix. The callback, the history and the bits were right.
Five of 200 lines had an error that fell short of the truth, such as `± 0.01` for 0.0102. The guess had been that errors are so wide that rounding them cannot matter, but a probe that
drops nothing makes them tight. They are now rounded up, and a rung's error is logged whole. The 200 steps also stood among 5,847 lines, so they have a logger of their own.
