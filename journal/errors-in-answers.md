# How errors reach the user

**Beside the numbers.** `value, gradient = job(point)` is what optimisers call, so it stays a pair. Such a caller gets an `AccuracyWarning`, once for each build and kind. A line in the log
was the other choice, but a warning names the caller's line and can be made an exception. Its text has the build's number, since Python shows one text only once for a line.

**No part of a job's name.** `errors` and `error_terms` change no value, so a folder takes either. They are part of the keys of a saved count and of the answers to a file of points, which they do change.
An answer that was stored without errors gets the limits. To estimate it later would need its build, which a finished or resized folder may lack.
At first those limits held the rounding of the gates. A test of an old folder then gave other bits at its second launch, since a run that an earlier release began has not added up its angles. The limits need no such term.

**`minimize`** asks for errors only at the points that it moves to, while their builds are alive. To ask once at the end would take one more build, since the last one is as a rule a confirming build elsewhere.
On Ising chains of 6, 24 and 40 spins, with 2, 3 and 5 layers at P = 2, a search made 7 or 8 builds and 4 or 5 probes. The probes took at most 18, 11 and 33 ms in all.
The worst of three searches took 0.24, 0.31 and 0.59 s, against 0.27, 0.33 and 0.54 s for `30f970d`, at a load of about 85, and ended on the same values. One more build would cost as much, so it stays. The wish is part of each request, not a switch, so it does not matter to which commit the ranks have gone back.

**Default folders.** `solve` keeps its folder after a refusal, so that more memory can go on from there. A script that catches `BudgetError` never does, and left one for each try. So it did after
status 1 or 2. `PauliJob` now has the launcher remove the folder unless the status is 75. One more case showed no message at all: a job that stopped between two calls, and was then closed.

**Drift and `dropped`.** The manual used to offer these as signs of accuracy. For six kicked Ising steps on a ring of 8, at 90 points under cut-offs of 3e-2 to 3e-4, their rank correlations with the error were 0.92 and 0.70 at `752b25e`.
On 640 drawn circuits, though, the drift missed 57% of wrong values and `dropped` 13%.

**Wrong guesses in the tests.** The first 36 misses against a state vector were its own rounding: it passes gates that cannot reach the observable, and the solver does not.
The drawn jobs were then [too small to show the real failure](errors-with-no-gradient.md) more than twice in 29,756 wrong numbers.
