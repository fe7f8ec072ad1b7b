#!/usr/bin/env python3
"""Times jobs on separate machines. Start the same command on every host, with HASHFERRY_SECRET set.

The programs take turns on each job. Every answer is held against answers.json, or else against the job's first run.
Each host prints a line of JSON for each run, and `--report` makes a table of such lines.
"""

import argparse
import itertools
import json
import shutil
import statistics
import subprocess
import sys
import threading
from collections import defaultdict
from pathlib import Path
from typing import Any

import shapes
from contenders import Result, RunError, check, job_file, named_job, without_errors
from shapes import Job
from usage import Sampler

ANSWERS: dict[str, Result] = json.loads((Path(__file__).parent / "answers.json").read_text())
MIB = 2**20


def held_bytes() -> int:
    """What this machine's kernel cannot hand out: all processes, sockets and its own tables, but no file cache."""
    fields = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return 1024 * (int(fields["MemTotal:"]) - int(fields["MemAvailable:"]))


def solve(args: argparse.Namespace, program: str, job: Job, processes: int, number: int) -> Result:
    """Each run has a port of its own, so that a host that is ahead does not meet the last run."""
    folder, before, done = args.dir / f"run-{args.port + number}", held_bytes(), threading.Event()
    readings = [before]

    def watch() -> None:
        while not done.wait(0.25):
            readings.append(held_bytes())

    place = ["--dir", str(folder), *(["--hosts", args.hosts, "--port", str(args.port + number)] if args.hosts else [])]
    threading.Thread(target=watch, daemon=True).start()
    if args.phases:
        args.phases.mkdir(parents=True, exist_ok=True)
        place += ["--trace", str(args.phases / f"trace-{args.port + number}.json")]
        sampler = Sampler(done)
    try:
        with job_file(job if args.errors else without_errors(program, job)) as path:
            command = [program, "solve", str(path), "-n", str(processes), "--json", *place, *args.options]
            ended = subprocess.run(command, capture_output=True, text=True, timeout=args.limit, check=False)
    except subprocess.TimeoutExpired as error:
        raise RunError(f"no answer within {args.limit} s") from error
    finally:
        done.set()
        if args.phases:
            sampler.write(args.phases / f"usage-{args.port + number}.json")
        shutil.rmtree(folder, ignore_errors=True)
    print(ended.stderr, file=sys.stderr, flush=True)
    if ended.returncode != 0:
        raise RunError(f"exit status {ended.returncode}: {ended.stderr[-300:]}")
    result: Result = json.loads(ended.stdout)
    return result | {"kernel_view_bytes": max(readings) - before}


def run_all(args: argparse.Namespace) -> bool:
    programs = dict(entry.split("=", 1) for entry in args.programs)
    drawn, answers, is_right = shapes.draw(args.seed), dict(ANSWERS), True
    runs = itertools.product(range(args.repeats), args.jobs, args.processes, programs.items())
    for number, (_, name, processes, (label, program)) in enumerate(runs):
        path = Path(name)
        job = drawn.get(name) or (json.loads(path.read_text()) if path.is_file() else named_job(program, name))
        row: dict[str, Any] = {"job": path.stem, "processes": processes, "program": label}
        try:
            result = solve(args, program, job, processes, number)
            check(job, result, answers.setdefault(name, result))
            row |= result | {"evaluations": [each["value"] for each in result["evaluations"]]}
        except RunError as error:
            row["error"], is_right = str(error), False
        print(json.dumps(row), flush=True)
    return is_right


def spread(numbers: list[float]) -> str:
    middle = f"{statistics.median(numbers):.3g}"
    return middle if len(numbers) == 1 else f"{middle} ({min(numbers):.3g} to {max(numbers):.3g})"


def report(path: Path) -> None:
    """An evaluation's time is the mean over a run's points."""
    groups = defaultdict(list)
    for row in map(json.loads, path.read_text().splitlines()):
        if "error" in row:
            print(f"failed: {row}", file=sys.stderr)
        else:
            groups[row["job"], row["processes"], row["machines"], row["program"]].append(row)
    print("| job | P | machines | program | runs | build, s | evaluation, s | worst rank, MiB | written, GB |")
    print("| --- | --: | --: | --- | --: | --: | --: | --: | --: |")
    for (job, processes, machines, label), rows in groups.items():
        builds = spread([row["seconds"]["build"] for row in rows])
        evaluations = spread([statistics.mean(row["seconds"]["evaluations"]) for row in rows])
        peak = max(row["peak_rss_bytes"]["max"] for row in rows) / MIB
        written = max(row["disk_bytes_written"] for row in rows) / 1e9
        cells = f"{len(rows)} | {builds} | {evaluations} | {peak:.2f} | {written:.1f}"
        print(f"| `{job}` | {processes} | {machines} | {label} | {cells} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--report", type=Path, help="runs nothing, and prints the table of this file's runs")
    parser.add_argument("--errors", action="store_true", help="give answers their errors, which older releases lack")
    parser.add_argument("--hosts", help="as for `hashferry solve`; without it, jobs run on this machine")
    parser.add_argument("--programs", nargs="+", default=["new=target/release/hashferry"], metavar="LABEL=PATH")
    parser.add_argument("--jobs", nargs="+", default=["ising-91m"], help="examples, shapes or files")
    parser.add_argument("-n", dest="processes", nargs="+", type=int, default=[512])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=23, help="for the shapes")
    parser.add_argument("--port", type=int, default=7431, help="the first of as many as there are runs")
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on each host's own disk")
    parser.add_argument("--phases", type=Path, metavar="FOLDER", help="for each run's trace and usage; see phases.py")
    parser.add_argument("--limit", type=float, default=900, help="seconds for one run")
    parser.add_argument("options", nargs="*", help="for `hashferry solve`, after --")
    args = parser.parse_args()
    if args.report:
        report(args.report)
        return 0
    return 0 if run_all(args) else 1


if __name__ == "__main__":
    sys.exit(main())
