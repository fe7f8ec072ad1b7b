# Counting a job on its ranks

This replaces the pilots of [pauli-size](pauli-size.md).

## The problem

Promise 5 says that a job which has committed never stops for memory. The first release accepted a `pauli` job on pilots
with a coarser cut-off and a margin. A few large angles followed by many small ones hide from every pilot, and a long-range
energy committed three times before it ran out. When the pilots failed, the launcher built the whole job in threads: 71 s
of silence and 10.5 GiB, for a job whose four ranks had 32 MiB each. For a job too large for that, `plan` printed the
extrapolation as a fact, 30 times too low. No margin mends a guess whose error has no bound.

## Options

| design | verdict |
| --- | --- |
| Larger margins, or pilots that detect jumps | Each circuit that broke them suggested one more rule. Not built. |
| A counting pass, and then the build with commits | A crash loses the count just as it would lose the build, and every job pays twice. Used only under `--commit-every`, where the user asks for commits of the build's rounds. |
| Save a trial's state, but do not call that a commit | It would keep the 10 s bound on lost work, but only by renaming the commits of a job that may yet be refused. Not built. |
| A trial: build within the budget with no commit, judge, and keep the build | Chosen. It costs nothing. A crash loses the whole build, unless a saved count admitted the job. |

The trial ends with the verdict that `plan` would give on the same count, and not with "it fitted". Otherwise `solve` would
accept budgets a few percent under `plan`'s figure. A test holds the two to the same message at one byte under the need.

## What a count is

**First version, for the engine with a round a gate.** Terms and pairs were tallied by the leading bits of the owner hash:
256 cells in full, and the fullest cell at each finer level. That was 1 to 4 KiB, equal at every P, and exact for the fullest
rank at any power of two. It fed a formula with a term for each array.

**With stages** no hash is fixed, and the arrays were still changing. So the count is the ranks' own accounts: the most that
each charged, and their sum. At the same P that is the need, with 1/64 to spare. It works because charges depend only on
the job and P, which took two mends:

- An array that starts at 4 MiB gets huge pages, and kept them as it grew. A restored array starts large, so a resumed build
  could charge 2 MiB an array more than the trial had. Charges now follow from the length alone.
- The journal took whatever the budget had, and could starve a later charge. It now gets a fifth of what the need leaves.

At another P the sum is shared out, with 25% more, room for a round's buffers, six standard deviations of the largest block,
and all that cannot be divided. In MiB, from a debug build, with the count made at P = 8:

| job | P | worst rank | count at this P | bound from P = 8 |
| --- | --: | --: | --: | --: |
| `ising-10m` | 2 | 344.2 | 350.2 | 596.1 |
| `ising-10m` | 8 | 98.1 | 101.0 | |
| `ising-10m` | 64 | 19.2 | 19.7 | 53.4 |
| large angles, then small | 2 | 54.8 | 57.1 | 147.1 |
| large angles, then small | 64 | 7.5 | 7.9 | 23.5 |

The bound is 1.7 to 3.1 times the peak. It is kept that wide because it only ever accepts: where it does not fit, the job goes
on trial, and loses nothing but the commits of its build. The 25% is an allowance, not a proof, and tests hold it against random
jobs. A count from many ranks says little about few, since its sum has the scratch of each: 5.2 times from 24 to 2.

A count is tied to the program's bytes, because any change to a buffer changes it.

## The machine

- A cgroup's free memory was its limit less `anon`. Shared memory and tmpfs files are in `file`, and never give way.
- `--memory` was believed. Capping every solver at its share would refuse one whose rank 0 is rightly far larger than the others,
  so only the bundled workloads are capped, and `declare` holds a typical rank against the share.
- Under `ulimit -v`, doubling a mapping wastes up to half of the limit. Arrays then grow by a sixteenth.
- For a dynamically linked rank, a probe process would give a floor that differs from run to run, and `plan` would then
  disagree with `solve`. The mapped size of the libraries is higher, and always the same.

## Wrong guesses

- That a stop should end a trial at once, having nothing to commit. Most trials end within seconds, so it waits 10 s.
- That a job under `--commit-every` could do without commits in its build. The tests that kill a build showed what the option is for.
- That a restart within one launch needed no memory of the verdict. It went on trial again, so the agent now keeps the need.

## Left open

- A trial has no bound on lost work. `plan --count` moves that risk to a run of its own, and does not remove it.
- A job that outgrows its trial gets no figure, not even an estimate.
- Pages of 64 KiB are allowed for, and were never run. Version 2 of cgroups is tested only on files that imitate it.
