"""A rank is killed after each 0.2 of an evaluation's CPU time, so one evaluation should take about five attempts.

Most of each goes to the restore, so it takes 11 to 37. The control kills nothing. $SHARE sets the 0.2.
"""

import harness
from hounding import hound


def check(case):
    print("expected: one evaluation within 20 kills")
    kills, _ = hound(case, 0.2, 90)
    return kills <= 20


harness.main(check)
