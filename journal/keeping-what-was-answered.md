# Keeping a job's steps, and telling a rerun from a sequel

## The problem

In `752b25e` a grown circuit lived only in the launcher, which sent all of it with each request. The terms in the commit were a
cache for it. That had three faces:

- After a relaunch, a point got the answer of the circuit before it grew, under "resumed from round 93".
- A step that went on from the cache ended its stages at the steps, and one that missed it did not. So a killed rank under
  `--no-commit`, or a point between two steps, changed the last bits.
- Each step cost the whole circuit, in the launcher, in the agent and on every rank.

## Who holds the circuit

| option | why not |
| --- | --- |
| every rank holds the grown circuit, and commits it | P copies of something without a bound |
| the ranks hold a share each, and broadcast it as they pass it | A step whose Clifford gates do not cancel changes all later gates, so they would need the gates as typed and as absorbed, and the job's algebra to get from one to the other. Under `--no-commit` a restart loses both |
| **the launcher holds it, and the commit holds the launcher's notes** | chosen |

Only the last was built, and the release is the measured alternative. The launcher gives one order at a time: pass this part,
read the terms, keep these bytes. A part is at most about 40 KiB, is a circuit of its own, and never spans two steps, so its
stages cannot depend on history. It is named by the point and by all steps up to it, and ranks that are not where it starts say
where they are. That one rule serves a restart, a point elsewhere, `--no-commit` and a resize. The notes are bytes that the ranks
never decode, dealt out in pieces of 2 KiB.

CPU seconds of all processes, on 3 cores of a shared machine. The new build had no link-time optimisation, and took 1.3 times the
release's time on the same job without steps.

| | release | now |
| --- | --: | --: |
| 100 steps of 100 gates on 4 qubits, P = 1, no commits | 0.99 | 0.25 |
| 400 | 15.1 | 0.96 |
| 6,400 | | 16.4 |
| the rank and the agent at 400 steps, MiB | 21.8, 199 | 2.5, 11 |
| `ising-1m` in 20 steps, P = 3 | 1.8 | 2.5 |
| the same input again | 1.7 | 0.08 |
| its worst rank, MiB | 8.6 | 8.7 |

A commit writes only the new notes, but takes the checksums of all. At 6,400 such steps they are 8 MiB over all ranks.

## The same line, twice

A Trotter run sends one line many times. After a crash with K steps kept, that line is step 1 from a script that runs again, and
step K + 1 from a driver that goes on. Nothing in the bytes tells them apart.

| option | fails |
| --- | --- |
| a line is always new | every rerun grows twice, in silence |
| every launch starts from the job file, as before | a point after a relaunch loses the steps |
| every line must carry its number | breaks each script of the release at its first resume |
| **match the first line against the steps, and let the input say where it is** | chosen |

A rerun wins the tie, since it is what "the same command resumes" means. All other doubts are refused, and the refusal lasts
until `{"steps": N}`, or later lines would skip a step. One case cannot be seen: a driver that goes on with at least K more of
the same line, unannounced, sends just what a rerun does. Its replies say `"steps": 1`, and the log says how to go on. With fewer
than K the job ends with status 2. In Python, a driver that has read `job.steps` is refused. A script whose first step was edited
to other strings looks like a driver with new lines, and is taken as one; an edit of the angles alone is refused.

A first point is the same tie: the probe of a driver, or the first line of a script. It sees all steps, unless the first step
has come with it. From a pipe that takes a wait of 0.2 s, and a late line is then refused, so timing cannot give a wrong number
with status 0.

## Wrong guesses

- The first version recorded only steps. A rerun with points between them then took the terms elsewhere, and lost the step
  that was under way, at every launch. Points are now recorded too, up to 64 KiB after each step.
- Counting each part's gates from 0 looked harmless. But a build's first stages get larger rounds, so each step began with
  them: 10.3 MiB a rank for 8.6. Parts now always take the smallest.
- Cheap safe points were to keep finished points. They do against a crash, but a later point can run out of memory within
  milliseconds, long before a cut is ordered. The ranks now commit by themselves when a stage is a quarter larger than any
  before it and a point has been finished since. A commit after every point would close the last gap, a jump from small to
  too large within one stage, but costs a sync for points that take less.

## Checks

Besides the tests, 80 seeded inputs of steps, points and Clifford gates were each launched six times, with ranks and launchers
killed at random, at P from 1 to 5, with and without journals, three machines and an operator. Every line and every file had
the bits of a run with no fault.

A second model then read the code and drew about 800 more jobs, at P up to 257. They had Clifford gates, pools, operators and
constants, and met killed ranks, agents and launchers, frozen machines, small budgets and resizes. Inputs were sent again or
went on, from the command line and from Python. Each answer was held against `reference`, and against an undisturbed run's bits.

| found | cause | fix |
| --- | --- | --- |
| `dropped` was wrong after any restart if the observable had a constant | Terms of the release were told by a region that had since been renamed, so the constant's square was taken off twice. | One function knows the region's name. |
| `{"steps": 2}` with a byte-order mark or a typo was refused, and the lines after it were answered as a rerun, with status 0 | That line had a parser of its own, and a bad line left the place to a guess. | The job's parser reads it, and a bad one leaves all later lines refused. |
| Ctrl-C in Python just after the launch waited for ever | The command stopped listening for signals before the launcher began to. Under `--points` a growing table of files made that gap milliseconds long: the release lost 5 of 7 signals sent within 4 ms once it had handlers. | The launcher itself ends the early handling, once it listens. It lost none of 395. |

Three inputs began with a point and were sent again from the top, after a driver that went on had made their first step. That
point saw all steps, as the manual says, and by the same rules the step after it is refused.

Points of `evaluate_at` are still not all kept when a later one runs out of memory. Of 200 that grew slowly, the last commit had
2,237 of their 2,289 rounds. Of 50 tiny ones before a jump within one stage, it had none. That is within the bound on lost work.
