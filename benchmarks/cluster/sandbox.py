"""Gives a run namespaces and a folder that end with it, and stops it before it exhausts the host."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path

from contenders import SCRATCH
from recovery import children

from .plan import Plan, Record

# What is left to the host. An MPI job takes gigabytes a second as it starts.
SPARE = {"memory_bytes": 12 << 30, "disk_bytes": 3 << 30, "tasks": 1000}
WATCH_SECONDS = 0.2
LAST_WORDS_SECONDS = 10


def free() -> dict[str, int]:
    available_kib = re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0]
    tasks = re.findall(r"/(\d+)", Path("/proc/loadavg").read_text())[0]
    return {
        "memory_bytes": int(available_kib) << 10,
        "disk_bytes": shutil.disk_usage(SCRATCH).free,
        "tasks": int(Path("/proc/sys/kernel/pid_max").read_text()) - int(tasks),
    }


def watch(holder: subprocess.Popen[bytes], limit_seconds: float, most_used: dict[str, int]) -> str | None:
    """Returns when the run has ended, or with the reason for which it must."""
    deadline, at_first = time.monotonic() + limit_seconds, free()
    while holder.poll() is None:
        for name, left in free().items():
            most_used[name] = max(most_used.get(name, 0), at_first[name] - left)
            if left < SPARE[name]:
                return f"the host ran out of {name.removesuffix('_bytes')}"
        if time.monotonic() > deadline:
            return f"not done within {limit_seconds:g} s"
        time.sleep(WATCH_SECONDS)
    return None


def end(holder: subprocess.Popen[bytes]) -> None:
    """When the first process of a namespace ends, the kernel kills the rest. `unshare` returns once they are gone."""
    for number, patience in ((signal.SIGTERM, LAST_WORDS_SECONDS), (signal.SIGKILL, None)):
        with suppress(ProcessLookupError, subprocess.TimeoutExpired):
            for first in children(holder.pid) if holder.poll() is None else ():
                os.kill(first, number)
            holder.wait(patience)


def run(plan: Plan, limit_seconds: float, reference: Record | None) -> Record:
    """A run that fails gives what it had found, and an `error`. `reference` is the same run without faults."""
    command = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc"]
    command += ["--kill-child", sys.executable, "-B", "-m", "cluster"]
    most_used: dict[str, int] = {}
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="hashferry-scale-", dir=SCRATCH) as folder:
        Path(folder, "order").write_text(json.dumps({"plan": asdict(plan), "reference": reference}))
        home = Path(__file__).parent.parent
        holder = subprocess.Popen([*command, folder], cwd=home, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            reason = watch(holder, limit_seconds, most_used)
        finally:
            end(holder)
        path = Path(folder, "record")
        record: Record = json.loads(path.read_text()) if path.exists() else {"error": "the harness failed"}
    record |= {"error": reason} if reason else {}
    return {"plan": asdict(plan), **record, "host": most_used, "wall_seconds": time.monotonic() - began}
