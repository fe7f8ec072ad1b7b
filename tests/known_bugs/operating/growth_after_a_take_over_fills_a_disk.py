"""Four hosts each have the disk that `plan` asks for. One is killed early in a build, and the others take over while
the state is small. It grows until an heir's disk is full, and the job ends instead of waiting for the lost host.

The control kills no host. Needs root, for tmpfs.
"""

import atexit
import json
import os
import subprocess
import time

from common import IS_CONTROL, Process, address, cannot_set_up, disk, example, path, start_host, verdict, write_job

HOSTS = [0, 1, 2, 3]
POINTS = [[0.7 + step / 1000, 1.4] for step in range(3000)]
JOB = [write_job({**example("ising-200k"), "evaluate_at": POINTS}), "-n", 4, "--count", path("count")]
plan = Process(["plan", *JOB, "--json", "--hosts", ",".join(map(address, HOSTS)), "--machine", 0])
plan.end(200)
size = json.loads(plan.output[-1])["disk_bytes"]
for host in HOSTS:
    os.makedirs(disk(host))
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size + (64 << 10)},mode=700", "small", disk(host)]
    ).returncode:
        cannot_set_up("tmpfs cannot be mounted")
    atexit.register(subprocess.run, ["umount", "-l", disk(host)])

COMMAND = ["solve", *JOB, "--timeout", "2s"]
launchers = [start_host(host, HOSTS, COMMAND) for host in HOSTS]
first = launchers[0]
while first.is_running() and not first.said("started"):
    time.sleep(0.01)
if not IS_CONTROL:
    launchers[3].kill()
deadline = time.monotonic() + 25
while first.is_running() and not first.said("cannot take over") and time.monotonic() < deadline:
    time.sleep(0.1)
first.show(f"host 0, on {size} bytes", 12)
verdict(first.said("No space left"))
