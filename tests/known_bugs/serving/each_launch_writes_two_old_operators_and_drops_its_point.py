"""With an `operator`, each launch on a file of points propagates at the job's own point and at the last answered one,
only to write their files. That drops the committed terms of the point under way, so a launch that lives for less than
three propagations never gets further. Each here lives for one.

The control has no `operator`.
"""

import served
from harness import main


def check(case):
    more = {} if case.is_control else {"operator": {"folder": "out", "above": 0.01}}
    return served.gets_to_its_end(case, served.job(gradient=False, **more), served.points(4), 12)


main(check)
