#!/usr/bin/env python3
"""Serves gradients of one very large job while faults come from outside. Start it on every host, with HASHFERRY_SECRET.

The host with --ask is also the client, so choose one that will not be lost. It asks for a point and its two neighbours
along a line, over and over, and prints a line of JSON for each answer. SIGUSR1 makes it stop the job. It exits with 1
if an answer changed, or if the gradient and the differences disagree.
Every host adds a line to --usage every few seconds, with its peaks so far and its processor's time.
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
from contextlib import suppress
from pathlib import Path

from recovery import children

POINT, DIRECTION, STEP = (0.7, 1.4), (1.0, 2.0), 1e-5
POINTS = [[x + side * STEP * d for x, d in zip(POINT, DIRECTION, strict=True)] for side in (0, 1, -1)]
# Central differences are off by about the step squared times the third derivative.
TOLERANCE = 1e-6
LOOK_SECONDS, LOOKS_A_LINE = 0.5, 10
# The first fields of /proc/stat, in ticks.
TICKS = ["user", "nice", "kernel", "idle", "on_disk", "interrupts", "soft_interrupts", "stolen"]
STOPPED = 75


def counters(path: Path) -> dict[str, int]:
    return {name: int(count) for name, count in map(str.split, path.read_text().splitlines())}


def cgroup_usage(cgroup: Path) -> dict[str, int]:
    """What is `held` leaves out the file cache, which the kernel can take back."""
    stat = counters(cgroup / "memory.stat")
    is_version_2 = (cgroup / "memory.current").exists()
    charged = int((cgroup / ("memory.current" if is_version_2 else "memory.usage_in_bytes")).read_text())
    kills = counters(cgroup / ("memory.events" if is_version_2 else "memory.oom_control"))["oom_kill"]
    return {"charged": charged, "held": charged - stat["active_file"] - stat["inactive_file"], "oom_kills": kills}


def peak_bytes(pid: int) -> int:
    with suppress(OSError, IndexError):
        return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
    return 0


def watch(arguments: argparse.Namespace, agent: int) -> None:
    peaks: dict[str, int] = {}
    disk_before = shutil.disk_usage(arguments.folder).used
    with arguments.usage.open("w") as lines:
        for look in itertools.count():
            disk = shutil.disk_usage(arguments.folder).used - disk_before
            usage = cgroup_usage(arguments.cgroup) | {"disk": disk, "agent": peak_bytes(agent)}
            with suppress(OSError):
                usage["rank"] = max(map(peak_bytes, children(agent)), default=0)
            peaks |= {name: max(count, peaks.get(name, 0)) for name, count in usage.items()}
            if look % LOOKS_A_LINE == 0:
                ticks = dict(zip(TICKS, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True))
                read = 1024 * counters(Path("/proc/vmstat"))["pgpgin"]
                now = {"time": round(time.time(), 1), "disk_now": disk, "read": read}
                print(json.dumps(now | peaks | ticks), file=lines, flush=True)
            time.sleep(LOOK_SECONDS)


def converse(client: subprocess.Popen[str], is_over: threading.Event) -> bool:
    """Returns whether the answers were right."""
    assert client.stdin and client.stdout

    def reply(kind: str) -> str:
        assert client.stdout
        began = time.monotonic()
        line: str = client.stdout.readline()
        if not line:
            raise SystemExit(f"the client ended with {client.wait()}")
        times = {"time": round(time.time(), 1), "seconds": round(time.monotonic() - began, 2)}
        print(json.dumps(times | {kind: json.loads(line)}), flush=True)
        return line

    reply("build")
    answers: list[str] = []
    for point in itertools.cycle(POINTS):
        if is_over.is_set() and len(answers) >= len(POINTS):
            break
        print(json.dumps(point), file=client.stdin, flush=True)
        answers.append(reply("answer"))
    client.stdin.close()
    changed = sum(answer != answers[number % len(POINTS)] for number, answer in enumerate(answers))
    middle, above, below = map(json.loads, answers[: len(POINTS)])
    slope = sum(g * d for g, d in zip(middle["gradient"], DIRECTION, strict=True))
    difference = (above["value"] - below["value"]) / (2 * STEP)
    print(json.dumps({"answers": len(answers), "changed": changed, "slope": slope, "difference": difference}))
    return changed == 0 and math.isclose(slope, difference, rel_tol=TOLERANCE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "target/release/hashferry")
    parser.add_argument("--ask", metavar="HOSTS", help="be the client too, and call these hosts")
    parser.add_argument("--cgroup", type=Path, required=True, help="the folder of a cgroup that limits memory")
    parser.add_argument("--usage", type=Path, required=True, help="a file for this host's peaks and ticks")
    parser.add_argument("--folder", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--changes", default="{}", metavar="JSON", help="keys of `ising-91m` to replace")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --, with -n and the hosts")
    return parser.parse_args()


def main() -> int:
    arguments, is_over = parse_arguments(), threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: is_over.set())
    job = json.loads(subprocess.check_output([arguments.binary, "example", "ising-91m"]))
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        Path(folder, "job.json").write_text(json.dumps(job | json.loads(arguments.changes)))
        command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', arguments.cgroup, arguments.binary]
        command += ["solve", f"{folder}/job.json", "--dir", f"{folder}/state", "--serve"]
        print(f"launched at {time.time():.1f}", file=sys.stderr, flush=True)
        with subprocess.Popen(command + arguments.options, stdin=subprocess.DEVNULL) as launcher:
            threading.Thread(target=watch, args=(arguments, launcher.pid), daemon=True).start()
            is_right = True
            if arguments.ask:
                ask, pipe = [arguments.binary, "ask", f"{folder}/job.json", "--hosts", arguments.ask], subprocess.PIPE
                with subprocess.Popen(ask, stdin=pipe, stdout=pipe, text=True) as client:
                    is_right = converse(client, is_over)
                launcher.terminate()
        return int(launcher.returncode != STOPPED or not is_right)


if __name__ == "__main__":
    sys.exit(main())
