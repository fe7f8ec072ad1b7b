#!/usr/bin/env python3
"""Counts the waits, bytes, core-seconds and page faults of a job, with all of its machines on this one.

A run is a build and the job's evaluations, without errors or commits. The programs take turns, and every answer is
checked. The build's bytes are all that its ranks send, within machines too. Those on sockets are the loopback
interface's for the whole run, with relays and TCP's headers, so nothing else may use that interface.
"""

import argparse
import itertools
import json
import resource
import sys
from pathlib import Path

from contenders import RELEASE_BUILD, Result, RunError, check, execute, job_file, named_job, without_errors
from largest_process import ANSWERS
from phases import JOB, REPLAYS

RANKS_A_MACHINE = 16
COLUMNS = ["P", "program", "the build's waits", "its bytes a term", "on sockets", "core-seconds", "million faults"]


def totals() -> list[float]:
    """Bytes on loopback, core-seconds and page faults so far."""
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.split()[0] == "lo:")
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return [int(line.split()[1]), usage.ru_utime + usage.ru_stime, usage.ru_minflt]


def exchanges_of_build(trace: Path) -> list[Result]:
    events = json.loads(trace.read_text())["traceEvents"]
    exchanges = (event for event in events if event["pid"] == JOB and event["ph"] == "X")
    return list(itertools.takewhile(lambda exchange: exchange["name"] not in REPLAYS, exchanges))


def count(program: str, name: str, processes: int) -> list[str]:
    job = without_errors(program, named_job(program, name))
    with job_file(job) as path:
        trace = path.with_name("trace.json")
        command = [program, "solve", str(path), "-n", str(processes), "--json", "--no-commit", "--timeout", "5min"]
        command += ["--machines", str(-(-processes // RANKS_A_MACHINE)), "--trace", str(trace)]
        before = totals()
        result = execute(command, processes)
        on_sockets, seconds, faults = (after - first for first, after in zip(before, totals(), strict=True))
        build = exchanges_of_build(trace)
    check(job, result, ANSWERS.setdefault(name, result))
    sent = sum(exchange["args"]["bytes"] for exchange in build)
    figures = [len(build), sent / result["terms"], on_sockets / result["terms"], seconds]
    return [*(f"{figure:.0f}" for figure in figures), f"{faults / 1e6:.1f}"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", nargs="+", default=[f"new={RELEASE_BUILD}"], metavar="LABEL=PATH")
    parser.add_argument("--job", default="ising-91m", help="a `pauli` example")
    parser.add_argument("-n", dest="processes", nargs="+", type=int, default=[512, 4096])
    args = parser.parse_args()
    print(f"| {' | '.join(COLUMNS)} |\n| --: | --- |" + " --: |" * (len(COLUMNS) - 2))
    try:
        for processes, entry in itertools.product(args.processes, args.programs):
            label, program = entry.split("=", 1)
            print(f"| {processes} | {label} | {' | '.join(count(program, args.job, processes))} |", flush=True)
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
