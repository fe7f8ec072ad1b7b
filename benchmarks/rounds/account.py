#!/usr/bin/env python3
"""Says where the time of an exchange goes, from a file of `--trace`. All times are in ms."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]


def show_job(exchanges: list[Event]) -> None:
    print("| exchange | count | mean | median | longest | after the last rank | ranks | MB |")
    for name in sorted({event["name"] for event in exchanges}):
        own = [event for event in exchanges if event["name"] == name]
        times = [event["dur"] / 1e3 for event in own]
        means = [statistics.mean(event["args"][key] for event in own) for key in ("us_after_last", "ranks", "bytes")]
        cells = f"{statistics.mean(times):.1f} | {statistics.median(times):.1f} | {max(times):.0f}"
        print(f"| {name} | {len(own)} | {cells} | {means[0] / 1e3:.1f} | {means[1]:.0f} | {means[2] / 1e6:.2f} |")
    print("came last:", Counter(event["args"]["last_machine"] for event in exchanges).most_common(5))


def show_machines(slices: list[Event], exchanges: int) -> None:
    totals: dict[str, Counter[int]] = defaultdict(Counter)
    for event in slices:
        totals[event["name"]][event["pid"]] += event["dur"]
    print("| for each exchange | least machine | median | most |")
    for name, by_machine in totals.items():
        times = sorted(total / 1e3 / exchanges for total in by_machine.values())
        print(f"| {name} | {times[0]:.1f} | {statistics.median(times):.1f} | {times[-1]:.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--last", type=int, default=118, help="the rounds to look at, counted from the end")
    args = parser.parse_args()
    slices = [event for event in json.loads(args.trace.read_text())["traceEvents"] if event["ph"] == "X"]
    job = [event for event in slices if event["pid"] == 0]
    job = [event for event in job if event["args"]["round"] > job[-1]["args"]["round"] - args.last]
    start, end = job[0]["ts"], job[-1]["ts"] + job[-1]["dur"]
    print(f"{len(job)} exchanges in {(end - start) / 1e6:.2f} s")
    show_job(job)
    show_machines([event for event in slices if event["pid"] > 0 and event["ts"] >= start], len(job))


if __name__ == "__main__":
    main()
