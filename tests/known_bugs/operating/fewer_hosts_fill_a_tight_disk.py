"""A job on shared storage has the disk that `plan` asks for. It is stopped within an evaluation on eight hosts, and
launched on two, and so on. The ranks' copies fill the disk.

The control keeps its hosts. Needs root, for tmpfs.
"""

import atexit
import json
import os
import signal
import subprocess
import time

from common import IS_CONTROL, Process, cannot_set_up, end_all, example, path, start_hosts, verdict, write_job

JOB = write_job({**example("ising-200k"), "evaluate_at": [[0.7 + step / 1000, 1.4] for step in range(3000)]})
plan = Process(["plan", JOB, "-n", 8, "--json", "--machines", 8, "--shared-storage", "--dir", "unused"])
plan.end(200)
os.mkdir(path("state"))
size = json.loads(plan.output[-1])["disk_bytes"]
if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "small", path("state")]).returncode:
    cannot_set_up("tmpfs cannot be mounted")
atexit.register(subprocess.run, ["umount", "-l", path("state")])


def fills_disk(hosts):
    launchers = start_hosts(list(range(hosts)), ["solve", JOB, "-n", 8, "--shared-storage"], folder=path("state"))
    while launchers[0].is_running() and not launchers[0].said("committed round"):
        time.sleep(0.1)
    time.sleep(1)
    launchers[0].signal(signal.SIGTERM)
    end_all(launchers)
    return any(launcher.said("No space left") for launcher in launchers)


if fills_disk(8):
    cannot_set_up("the first launch filled the disk")
# It depends on where in an evaluation the last cut falls.
is_full = any(fills_disk(8 if IS_CONTROL else hosts) for hosts in [2, 8] * 4)
print(f"expected: the job goes on\ngot:      {'a full disk' if is_full else 'that'}")
verdict(is_full)
