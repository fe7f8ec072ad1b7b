#!/usr/bin/env python3
"""Stops a `pauli` job within its build, has more processes go on with it, and holds that against a new job on as many.

Each repeat prints a line of JSON. `cost` is the processor time from the resize's launch until the build goes on, over
that of the stopped launch. `peak` and `evaluation` are ratios to the new job. It exits with 1 if the counts or the
answers differ.
"""

from __future__ import annotations

import argparse
import json
import math
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from recovery import children
from usage import process_seconds

Result = dict[str, Any]
KEPT = re.compile(r"goes on after (\d+) gates")


def ended_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def running_seconds(process: int) -> float:
    return sum(process_seconds(Path(f"/proc/{process}/stat"))) + sum(map(running_seconds, children(process)))


class Solver:
    def __init__(self, given: argparse.Namespace, folder: Path) -> None:
        self.given, self.folder = given, folder

    def start(self, processes: int, state: str, *options: str) -> subprocess.Popen[str]:
        command = [self.given.program, "solve", self.given.job, "-n", str(processes), "--dir", self.folder / state]
        command += ["--json", *self.given.options, *options]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def finish(self, run: subprocess.Popen[str]) -> Result:
        before, (output, log) = ended_seconds(), run.communicate()
        if run.returncode != 0:
            sys.exit(log)
        result: Result = json.loads(output)
        return result | {"cpu": ended_seconds() - before}

    def stop_after(self, seconds: float) -> tuple[float, float]:
        """Returns the processor time and the wall time of the old launch."""
        before, began, run = ended_seconds(), time.monotonic(), self.start(self.given.sizes[0], "resized")
        time.sleep(seconds)
        run.send_signal(signal.SIGTERM)
        log = run.communicate()[1]
        if run.returncode != os.EX_TEMPFAIL:
            sys.exit(f"the job did not stop:\n{log}")
        return ended_seconds() - before, time.monotonic() - began

    def resize(self) -> Result:
        began, run, log = time.monotonic(), self.start(self.given.sizes[1], "resized", "--resize"), ""
        for line in run.stderr or []:
            log += line
            if kept := KEPT.search(line):
                moving = {"moving_cpu": running_seconds(run.pid), "moving_seconds": time.monotonic() - began}
                return self.finish(run) | moving | {"gates": int(kept[1])}
        sys.exit(f"the build was not kept:\n{log}")


def agree(resized: Result, new: Result) -> bool:
    def numbers(result: Result) -> list[float]:
        return [number for one in result["evaluations"] for number in [one["value"], *one.get("gradient", [])]]

    pairs = zip(numbers(resized), numbers(new), strict=True)
    are_close = all(math.isclose(one, other, rel_tol=1e-9, abs_tol=1e-11) for one, other in pairs)
    return are_close and all(resized[count] == new[count] for count in ("terms", "pairs"))


def evaluation_seconds(result: Result) -> float:
    return float(min(result["seconds"]["evaluations"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("job", help="a job file; give it three points, to time evaluations that share no pass")
    parser.add_argument("sizes", type=int, nargs=2, help="the old P and the new one")
    parser.add_argument("seconds", type=float, help="when to stop the old job")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("options", nargs="*", help="for `solve`, after --")
    given, are_right = parser.parse_intermixed_args(), True
    for _ in range(given.repeats):
        with tempfile.TemporaryDirectory() as folder:
            solver = Solver(given, Path(folder))
            (old_cpu, old_seconds), resized = solver.stop_after(given.seconds), solver.resize()
        with tempfile.TemporaryDirectory() as folder:
            solver = Solver(given, Path(folder))
            new = solver.finish(solver.start(given.sizes[1], "new"))
        are_right &= agree(resized, new)
        figures = {
            "gates": resized["gates"],
            "old_cpu": old_cpu,
            "cost": resized["moving_cpu"] / old_cpu,
            "wall_cost": resized["moving_seconds"] / old_seconds,
            "cpu": resized["cpu"],
            "new_cpu": new["cpu"],
            "peak_mib": resized["peak_rss_bytes"]["max"] / 2**20,
            "peak": resized["peak_rss_bytes"]["max"] / new["peak_rss_bytes"]["max"],
            "evaluation": evaluation_seconds(resized) / evaluation_seconds(new),
            "traffic": resized["traffic_bytes"]["max"] / max(new["traffic_bytes"]["max"], 1),
        }
        print(json.dumps({name: round(figure, 3) for name, figure in figures.items()}), flush=True)
    sys.exit(0 if are_right else "the counts or the answers differ")


if __name__ == "__main__":
    main()
