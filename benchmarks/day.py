#!/usr/bin/env python3
"""Times a day's work: 3 builds and 100 gradients, one after another, from launch to exit with default settings.

The programs take turns on each job, and get the same points: a random walk from the job's own, with a build at each
third. Each run prints a line of JSON. For separate machines, start the same command on every host, with
HASHFERRY_SECRET set, and add `--follow` on all but the first.
"""

import argparse
import itertools
import json
import math
import random
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import shapes
from contenders import Result, RunError, job_file, named_job
from shapes import Job

# Radians, for each angle at each gradient.
STEP = 0.002
# Releases may differ in their last bits, and so in a few terms at the cut-off.
TOLERANCE = 1e-6


def requests(job: Job, builds: int, gradients: int, seed: int) -> Iterator[tuple[str, Any]]:
    draw, point = random.Random(seed), job["parameters"]
    for number in range(gradients):
        if number * builds // gradients > max(number - 1, 0) * builds // gradients:
            yield "builds", {"build": point}
        point = [angle + draw.gauss(0, STEP) for angle in point]
        yield "gradients", point


def drive(process: subprocess.Popen[str], job: Job, args: argparse.Namespace, launched: float) -> Result:
    assert process.stdin
    assert process.stdout
    row: Result = {"builds": [], "gradients": [], "values": []}
    for kind, request in [("builds", None), *requests(job, args.builds, args.gradients, args.seed)]:
        began = launched if request is None else time.perf_counter()
        if request is not None:
            print(json.dumps(request), file=process.stdin, flush=True)
        reply = json.loads(process.stdout.readline() or '{"error": "the job has ended"}')
        if "error" in reply:
            raise RunError(reply["error"])
        row[kind].append(round(time.perf_counter() - began, 4))
        row["values"] += [reply["value"]] if kind == "gradients" else []
    return row


def work(args: argparse.Namespace, program: str, job: Job, port: int) -> Result:
    folder = args.dir / f"day-{port}"
    place = ["--dir", str(folder), *(["--hosts", args.hosts, "--port", str(port)] if args.hosts else [])]
    pipe = subprocess.DEVNULL if args.follow else subprocess.PIPE
    with job_file({field: value for field, value in job.items() if field != "evaluate_at"}) as path:
        command = [program, "solve", str(path), "-n", str(args.processes), "--points", "-", *place, *args.options]
        launched = time.perf_counter()
        try:
            with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
                row = {} if args.follow else drive(process, job, args, launched)
                process.communicate()
            seconds = time.perf_counter() - launched
        finally:
            shutil.rmtree(folder, ignore_errors=True)
    if process.returncode != 0:
        raise RunError(f"exit status {process.returncode}")
    return {"seconds": round(seconds, 2), **row}


def run_all(args: argparse.Namespace) -> None:
    programs, drawn = dict(entry.split("=", 1) for entry in args.programs), shapes.draw(args.seed)
    first_values: dict[str, list[float]] = {}
    runs = itertools.product(range(args.repeats), args.jobs, programs.items())
    for port, (_, name, (label, program)) in enumerate(runs, args.port):
        path = Path(name)
        job = drawn.get(name) or (json.loads(path.read_text()) if path.is_file() else named_job(program, name))
        row = work(args, program, job, port)
        if not args.follow:
            values = row.pop("values")
            pairs = zip(values, first_values.setdefault(name, values), strict=True)
            if not all(math.isclose(value, first, abs_tol=TOLERANCE) for value, first in pairs):
                raise RunError(f"{label} has other values for {name} than the first run had")
            summary = {"job": path.stem, "program": label, "median_gradient": statistics.median(row["gradients"])}
            print(json.dumps(summary | row), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", nargs="+", default=["new=target/release/hashferry"], metavar="LABEL=PATH")
    parser.add_argument("--jobs", nargs="+", default=["ising-91m"], help="examples, shapes or files")
    parser.add_argument("-n", dest="processes", type=int, default=16)
    parser.add_argument("--builds", type=int, default=3)
    parser.add_argument("--gradients", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=23, help="for the shapes and the walk")
    parser.add_argument("--hosts", help="as for `hashferry solve`; without it, jobs run on this machine")
    parser.add_argument("--follow", action="store_true", help="this host sends no points")
    parser.add_argument("--port", type=int, default=7431, help="the first of as many as there are runs")
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --")
    try:
        run_all(parser.parse_args())
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
