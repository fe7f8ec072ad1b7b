"""A wrapper gives each rank a file of its own. The file of host 2's rank is edited, and that host comes back with an
empty folder. Only that folder knew the file, so the job resumes.

In the control the host keeps its folder, and the launch is refused.
"""

import shutil
import sys
from pathlib import Path

from common import IS_CONTROL, cannot_set_up, disk, end_all, path, start_hosts, verdict

SOLVER = """
import sys, hashferry
with hashferry.join("sum") as world:
    world.all_reduce(float(open(sys.argv[1]).read()))
    world.checkpoint()
"""
HOSTS = [0, 1, 2]
Path(path("solver.py")).write_text(SOLVER)
Path(path("wrapper.sh")).write_text(f"exec {sys.executable} {path('solver.py')} {path('part')}-$HASHFERRY_RANK")
for host in HOSTS:
    Path(path(f"part-{host}")).write_text("1")


def launch():
    return end_all(start_hosts(HOSTS, ["run", "-n", 3, "--", "sh", path("wrapper.sh")]))


if launch() != [0] * 3:
    cannot_set_up("the first launch failed")
Path(path("part-2")).write_text("1000")
if not IS_CONTROL:
    shutil.rmtree(disk(2, "state"))
statuses = launch()
print(f"expected: status 2 on every host\ngot:      {statuses}")
verdict(statuses == [0] * 3)
