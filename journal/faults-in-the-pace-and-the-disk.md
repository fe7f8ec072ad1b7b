# Faults in the pace of commits and in the disk that a job asks for

Saving in every phase was read again line by line, and then run on about 300 random `pauli` jobs with kills, pauses, signals, exact budgets and
small disks. No answer was wrong. These were found.

## The pace

Each has a case in the model of `pace_tests.rs` or in `price.rs`.

| what happened | why | now |
| --- | --- | --- |
| cuts that should cost just under a tenth came every 4.6 s for 6.9, and brought a waiver | the step that began with a cut looked as long as the cut, and orders come early by three steps | the cut's own time is taken off that step |
| a young attempt could not afford its second cut | credit began at 0, and the cut that finds the price spent it | it begins at 0.9 s, one interval's worth |
| 26 cuts in 8 s of a large state that hardly changes | its forecast counts checksums, and its cuts were too small to give a price | one such cut an attempt |
| no commit for ten times as long as a job had been suspended within a cut | that time became the price | a gap of over 9 s between two looks of the leader spoils that measurement |
| one slow small cut was the floor of every later price | only another small cut could replace it | any cheaper cut does |
| an attempt that lived 0.6 s gained one round | the intervals after a failure doubled from the attempt's start, restoring included | they double from the first safe point |

Timing the *first* cut after a failure from the first safe point was not built. With steps of 5 s and a failure every 8 s, it would miss the only
safe point of three attempts in four. Taking the respite from the running time alone was built, and dropped: the leader sees the first safe point
up to a beat late, and in the model that put a cut at 0.7 s that belongs at 1 s.

## The disk

- Under `--commit-every` a build is always saved, and cuts do not wait for each other. A job that asked for 35.5 MB peaked at 47 to 51 MB, and one
  that asked for 1.1 MB could not save its build. It now asks for four of its largest cuts. On a slow disk more can pile up; making a rank wait
  by the bytes that are on their way would be the cure.
- A forecast is up to 0.65 s old, in which a build can grow several times. Each core is now allowed 32 MiB more than its forecast. The exact cure is
  for the ranks to judge a cut's size as they make it, but an order that they decline has no place in the protocol.
- I guessed that the figure for evaluations was too high, since `ising-1m` asks for 47 MB and ends with 15. It is not: a cut within an
  evaluation adds 14 MB, and the disk holds two.
