"""A rank is killed after each 0.2 of an evaluation's CPU time, so one evaluation should take about five attempts.

Each also restores, cuts and loses its last steps, so it has taken 13. The control kills nothing. $SHARE sets the 0.2.
"""

import harness
from hounding import hound


def check(case):
    print("expected: one evaluation within 20 kills")
    kills, _ = hound(case, 0.2, 90)
    return kills <= 20


harness.main(check)
