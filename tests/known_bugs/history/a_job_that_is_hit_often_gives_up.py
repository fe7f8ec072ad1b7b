"""A rank is killed after each 0.08 of an evaluation's CPU time, which can be less than a restore, a step and a cut.

Ten attempts then get nowhere, and the job gives up with 75. The control kills nothing. $SHARE sets the 0.08.
It shows only where new pages are slow to get.
"""

import harness
from hounding import hound


def check(case):
    print("expected: the job gets further, however often it is hit")
    _, log = hound(case, 0.08, 100)
    return "giving up" not in log


harness.main(check)
