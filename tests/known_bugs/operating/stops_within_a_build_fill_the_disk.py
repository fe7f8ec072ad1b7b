"""A stop cuts a build whatever the disk. On the disk that `plan` asks for, two such stops fill it. With eight machines,
one can leave a folder beside which every launch is refused for too little disk.

The control sends no signal. Needs root, for tmpfs.
"""

import atexit
import json
import os
import subprocess
import time

from common import IS_CONTROL, Process, cannot_set_up, example, path, verdict, write_job


def launch(command, seconds=None):
    run = Process(command)
    if seconds and not IS_CONTROL:
        time.sleep(seconds)
        run.process.terminate()
    run.end(200)
    return run


def shows(name, options, sign):
    job = [write_job(example(name)), *options, "--memory", "400MiB", "--count", path(f"count-{name}")]
    size = json.loads(launch(["plan", *job, "--json"]).output[-1])["disk_bytes"] + (64 << 10)
    began = time.monotonic()
    launch(["solve", *job, "--dir", path(f"whole-{name}")])
    seconds = time.monotonic() - began
    for part in (0.2, 0.35, 0.5, 0.6, 0.7, 0.8):
        os.makedirs(disk := path(f"disk-{name}-{part}"))
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "small", disk]).returncode:
            cannot_set_up("tmpfs cannot be mounted")
        atexit.register(subprocess.run, ["umount", "-l", disk])
        for stop in (part * seconds, 0.2 * seconds, None):
            if (run := launch(["solve", *job, "--dir", f"{disk}/state"], stop)).said(sign):
                run.show(f"{name}, on {size} bytes", 6)
                return True
    return False


is_filled = shows("ising-1m", ["-n", 2], "No space left")
is_refused = shows("ising-200k", ["-n", 8, "--machines", 8], "too little disk")
verdict(is_filled or is_refused)
