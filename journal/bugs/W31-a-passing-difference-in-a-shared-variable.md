# A passing difference in a shared variable went unseen

**Found by** a model that wrote none of the code, testing the manual's caveats in 0.3.0.

**How it showed.** A Python solver's step size differed between ranks in steps 20 to 29 of 50. The job gave 46.25 for 42.5 with status 0, unless a commit fell among those steps.

**The cause.** Python's shared variables were compared only after steps 1, 2, 4 and so on, and before commits, to save time. [The design](../python-steps.md) assumed that only a resize could turn a difference into a wrong answer. But whatever the ranks compute from it meanwhile stays.

**The fix.** They are compared after each step that asks for them, as in the other languages. `Kind::SharedSparsely` is gone, and with it the marks of uncompared and of freed parts, and the count of sections. A value that is held as a pickle keeps its digest while that pickle stays the same.

I considered comparing only small values at each step, as the finder proposed. That keeps both mechanisms, and the same wrong answer for a long vector of parameters.

**Test.** `test_a_shared_variable_may_not_differ_for_even_one_step`, whose nine cases fail on 0.3.0.

**Cost.** Microseconds of CPU for a step that does nothing else, on one rank, as the best of three runs. The worst were within 11%.

| the step | 0.3.0 | now |
| --- | --: | --: |
| adds to a float | 1.95 | 2.2 |
| draws from a NumPy generator | 2.9 | 36 |
| appends to a list of 10,000 floats | 26 | 127 |
| reads one element of an array of 8 MB | 1.9 | 2,100 |

The last row is the price of not knowing whether a step wrote to an array. A table that never changes costs nothing as the result of a `once`.
