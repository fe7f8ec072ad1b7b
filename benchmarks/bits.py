#!/usr/bin/env python3
"""Checks that a change keeps every bit of the answers, and the peaks. The tests' known answers have tolerances.

Run it once with the old build, which writes the record, and then with the new one.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

JOBS = ["ising-1m", "ising-10m", "xor-9m", "zipf-9m"]
EXAMPLES = ["collatz", "heat", "kicked_ring", "pagerank", "window"]
ARGUMENTS = {"pagerank": ["200000", "30"], "window": ["200"]}
ANSWERS = ["terms", "pairs", "contributions", "evaluations", "result"]
# A small rank's peak varies by some pages of its code.
PEAK_SLACK_BYTES = 256 << 10


def run(build: Path, name: str, processes: int) -> dict[str, Any]:
    hashferry = str(build / "hashferry")
    options = ["-n", str(processes), "--json"]
    if name in JOBS:
        job = subprocess.check_output([hashferry, "example", name], text=True)
        command = [hashferry, "solve", *options, "-"]
    else:
        job, command = "", [hashferry, "run", *options, "--", str(build / "examples" / name), *ARGUMENTS.get(name, [])]
    done = subprocess.run(command, input=job, capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{name} failed at P = {processes}:\n{done.stderr}")
    result = json.loads(done.stdout)
    printed = sorted(line for line in done.stderr.splitlines() if not line.startswith("hashferry:"))
    return {
        "bits": [printed, {key: result[key] for key in ANSWERS if key in result}],
        "peak": result["peak_rss_bytes"]["max"],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="a folder such as target/release, built with --bins --examples")
    parser.add_argument("record", type=Path, help="the file to compare with; runs that it lacks are added")
    parser.add_argument("-n", type=int, nargs="+", default=[1, 6, 27, 70], help="process counts")
    parser.add_argument("--only", nargs="+", choices=JOBS + EXAMPLES, default=JOBS + EXAMPLES)
    args = parser.parse_args()

    record = json.loads(args.record.read_text()) if args.record.exists() else {}
    failures = 0
    for name in args.only:
        for processes in args.n:
            key, new = f"{name}/{processes}", run(args.build.resolve(), name, processes)
            if key not in record:
                record[key] = new
                args.record.write_text(json.dumps(record, indent=1))
            old = record[key]
            verdict = "same bits" if new["bits"] == old["bits"] else "OTHER BITS"
            verdict += ", LARGER" if new["peak"] > 1.03 * old["peak"] + PEAK_SLACK_BYTES else ""
            failures += verdict != "same bits"
            print(f"{key:16} {old['peak'] / 2**20:7.2f} -> {new['peak'] / 2**20:7.2f} MiB  {verdict}", flush=True)
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
