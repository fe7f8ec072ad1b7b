"""A rank is killed after each 0.2 of an evaluation's CPU time, so one evaluation should take about five attempts.

Most of each goes to the restore, so it takes 11 to 37. The control kills nothing. $SHARE sets the 0.2.
"""

import os

from common import CONTROL, hound, verdict

status, kills, rounds, log = hound(None if CONTROL else float(os.environ.get("SHARE", 0.2)), 90)
verdict(
    kills > 20, "one evaluation within 20 kills", f"status {status} after {kills} kills; attempts began at {rounds}"
)
