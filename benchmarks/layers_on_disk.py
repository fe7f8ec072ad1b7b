#!/usr/bin/env python3
"""Times synthetic jobs with their layers in memory, and in turn under a budget that sends most of them to the disk.

That budget is a quarter of a rank's layers, or the least that `plan` names if that is more. A cgroup holds the whole
job to it, with the page cache. The script exits with 1 if the two give different bits.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from contenders import RELEASE_BUILD, SCRATCH, Result, job_file, named_job
from least_memory import SYSTEMD

# For the launcher and its agent.
AGENT_BYTES = 32 << 20
MANY_LAYERS = {"kind": "synthetic", "pattern": "uniform", "terms": 9_000_000, "layers": 5000, "one_in": 50}


def ask(command: list[str]) -> Result:
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        result: Result = json.loads(subprocess.check_output([*command, "--json", "--dir", f"{folder}/state"]))
    return result


def show(name: str, result: Result) -> None:
    seconds, peak = result["seconds"], result["exact_peak_rss_bytes"]["max"] >> 20
    times = f"build {seconds['build']:.1f} s, an evaluation {statistics.median(seconds['evaluations']):.2f} s"
    print(f"{name}: {layer_bytes(result) >> 20} MiB of layers a rank, peak {peak} MiB, {times}", flush=True)


def layer_bytes(result: Result) -> int:
    return int(result["routing_bytes"]["max"] + result["local_bytes"]["max"])


def compare(args: argparse.Namespace, name: str, path: Path) -> None:
    job = [str(path), "-n", str(args.processes)]
    least_bytes = ask([args.hashferry, "plan", *job])["peak_rss_bytes"]
    for _ in range(args.repeats):
        ample = ask([args.hashferry, "solve", *job])
        budget_bytes = max(least_bytes, layer_bytes(ample) // 4)
        # The job leaves a sixteenth of a cgroup to the kernel.
        limit = shlex.split(args.limit.format(bytes=args.processes * budget_bytes * 17 // 16 + AGENT_BYTES))
        tight = ask([*limit, args.hashferry, "solve", *job, "--memory", str(budget_bytes)])
        show(name, ample)
        show(name, tight)
        if tight["evaluations"] != ample["evaluations"]:
            sys.exit(f"{name} has other bits under the limit")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("jobs", nargs="*", default=["many-layers", "uniform-90m"], help="that one, or named jobs")
    parser.add_argument("--hashferry", default=RELEASE_BUILD)
    parser.add_argument("-n", dest="processes", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--limit", default=SYSTEMD, help="what runs a command in a cgroup of {bytes}: %(default)s")
    args = parser.parse_args()
    for name in args.jobs:
        job = MANY_LAYERS if name == "many-layers" else named_job(args.hashferry, name)
        with job_file(job | {"evaluations": 3}) as path:
            compare(args, name, path)


if __name__ == "__main__":
    main()
