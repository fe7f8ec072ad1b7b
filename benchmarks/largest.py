#!/usr/bin/env python3
"""Serves gradients of one very large job while faults come from outside. Start it on every host, with HASHFERRY_SECRET.

The first host asks for a point and its two neighbours along a line, over and over, until it gets SIGUSR1. It prints a
line of JSON for each answer. It exits with 1 if an answer changed, or if the gradient and the differences disagree.
Every host keeps the peaks of its cgroup and of its disk in --usage.
"""

from __future__ import annotations

import argparse
import itertools
import json
import math
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

POINT, DIRECTION, STEP = (0.7, 1.4), (1.0, 2.0), 1e-5
POINTS = [[x + side * STEP * d for x, d in zip(POINT, DIRECTION, strict=True)] for side in (0, 1, -1)]
# Central differences are off by about the step squared times the third derivative.
TOLERANCE = 1e-6


def counters(path: Path) -> dict[str, int]:
    return {name: int(count) for name, count in map(str.split, path.read_text().splitlines())}


def cgroup_usage(cgroup: Path) -> dict[str, int]:
    """What is `held` leaves out the file cache, which the kernel can take back."""
    stat = counters(cgroup / "memory.stat")
    is_version_2 = (cgroup / "memory.current").exists()
    charged = int((cgroup / ("memory.current" if is_version_2 else "memory.usage_in_bytes")).read_text())
    kills = counters(cgroup / ("memory.events" if is_version_2 else "memory.oom_control"))["oom_kill"]
    return {"charged": charged, "held": charged - stat["active_file"] - stat["inactive_file"], "oom_kills": kills}


def bytes_read() -> int:
    """From all of this host's disks."""
    return 1024 * counters(Path("/proc/vmstat"))["pgpgin"]


def watch(arguments: argparse.Namespace) -> None:
    peaks: dict[str, int] = {}
    disk_before = shutil.disk_usage(arguments.folder).used
    while True:
        usage = cgroup_usage(arguments.cgroup) | {"disk": shutil.disk_usage(arguments.folder).used - disk_before}
        higher = {name: max(count, peaks.get(name, 0)) for name, count in usage.items()}
        if higher != peaks:
            arguments.usage.write_text(json.dumps(peaks := higher))
        time.sleep(0.5)


def converse(launcher: subprocess.Popen[str], is_over: threading.Event) -> bool:
    """Returns whether the answers were right."""
    assert launcher.stdin and launcher.stdout

    def reply(kind: str) -> str:
        assert launcher.stdout
        began, read_before = time.monotonic(), bytes_read()
        line: str = launcher.stdout.readline()
        if not line:
            raise SystemExit(f"the job ended with {launcher.wait()}")
        cost = {"seconds": round(time.monotonic() - began, 2), "bytes_read": bytes_read() - read_before}
        print(json.dumps({"time": round(time.time(), 1), **cost, kind: json.loads(line)}), flush=True)
        return line

    reply("build")
    answers: list[str] = []
    for point in itertools.cycle(POINTS):
        if is_over.is_set() and len(answers) >= len(POINTS):
            break
        print(json.dumps(point), file=launcher.stdin, flush=True)
        answers.append(reply("answer"))
    launcher.stdin.close()
    reply("result")
    changed = sum(answer != answers[number % len(POINTS)] for number, answer in enumerate(answers))
    middle, above, below = map(json.loads, answers[: len(POINTS)])
    slope = sum(g * d for g, d in zip(middle["gradient"], DIRECTION, strict=True))
    difference = (above["value"] - below["value"]) / (2 * STEP)
    print(json.dumps({"answers": len(answers), "changed": changed, "slope": slope, "difference": difference}))
    return changed == 0 and math.isclose(slope, difference, rel_tol=TOLERANCE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--index", type=int, required=True, help="this host's place in the list, from 0")
    parser.add_argument("--cgroup", type=Path, required=True, help="the folder of a cgroup that limits memory")
    parser.add_argument("--usage", type=Path, required=True, help="a file for this host's peaks, in bytes")
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of `ising-91m` to replace")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --, with -n and the hosts")
    return parser.parse_args()


def main() -> int:
    arguments, is_over = parse_arguments(), threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: is_over.set())
    job = json.loads(subprocess.check_output([arguments.binary, "example", "ising-91m"]))
    threading.Thread(target=watch, args=(arguments,), daemon=True).start()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        Path(folder, "job.json").write_text(json.dumps(job | json.loads(arguments.changes)))
        command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', arguments.cgroup, arguments.binary]
        command += ["solve", f"{folder}/job.json", "--dir", f"{folder}/state", "--points", "-", "--json"]
        pipe = subprocess.DEVNULL if arguments.index else subprocess.PIPE
        print(f"launched at {time.time():.1f}", file=sys.stderr, flush=True)
        with subprocess.Popen(command + arguments.options, stdin=pipe, stdout=pipe, text=True) as launcher:
            is_right = arguments.index > 0 or converse(launcher, is_over)
        return launcher.returncode or int(not is_right)


if __name__ == "__main__":
    sys.exit(main())
