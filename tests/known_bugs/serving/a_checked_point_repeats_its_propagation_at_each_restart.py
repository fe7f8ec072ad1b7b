"""With `"check": true`, no commit holds the finished propagation of a served point. A restart in the build or the pass
that follows repeats it, and that drops the committed part of the build. The job commits in every attempt, never
answers and never gives up.

The control has the same points in `evaluate_at`.
"""

import served
from harness import main


def check(case):
    own, lines = (served.points(3), []) if case.is_control else ([], served.points(3))
    return served.gets_to_its_end(case, served.job(check=True, evaluate_at=own), lines, 4, kills=True)


main(check)
