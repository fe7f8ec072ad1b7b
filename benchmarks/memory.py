#!/usr/bin/env python3
"""Measures peak memory against P on the four large jobs, checks it, and draws the plot.

Each run replaces its own point in memory.json and leaves the others, so the points can be taken a few at a time.
The exit status is 1 if an answer is wrong or any point on file misses a limit.

The programs `dense` and `sparse` are the MPI baseline. `least` is hashferry under the least budget that `plan` gives
for each P. `fixed` keeps one budget at every P: the largest that `least` has on file.
"""

import argparse
import itertools
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import contenders
from contenders import Result, RunError

# By job, then by program, then by P.
Points = dict[str, dict[str, dict[str, dict[str, Any]]]]

HERE = Path(__file__).resolve().parent
MIB = 1 << 20
PROCESSES = [512, 1000, 1024, 2048, 3000, 4096]
# The ceiling is FLOOR_BYTES, plus this much for each of a process's share of the terms.
BYTES_PER_TERM = {"ising-91m": 130, "xor-90m": 110, "uniform-90m": 110, "zipf-90m": 110}
FLOOR_BYTES = 3 * MIB
LEAST_FALL = 1.25
OURS = "hashferry"
BUDGETS = ["least", "fixed"]
MPI_MODES = ["dense", "sparse"]


def right_answer(name: str) -> Result:
    """None of these was computed by hashferry."""
    answer: Result = json.loads((HERE / "answers.json").read_text())[name]
    return answer


def ceiling_bytes(name: str, processes: int) -> float:
    return FLOOR_BYTES + BYTES_PER_TERM[name] * float(right_answer(name)["terms"]) / processes


def measure(args: argparse.Namespace, points: Points, name: str, program: str, processes: int) -> dict[str, Any]:
    job, answer = contenders.named_job(args.hashferry, name), right_answer(name)
    if program == OURS:
        result = contenders.hashferry(args.hashferry, "--timeout", "5min").solve(job, processes)
        point = {field: result[field]["max"] for field in ("routing_bytes", "traffic_bytes")}
        point["machine_bytes_per_rank"] = result["machine_bytes_per_rank"]
        # Planning a pauli job takes as long as building it.
        if job["kind"] == "synthetic":
            point["predicted_bytes"] = contenders.predicted_bytes(args.hashferry, job, processes)
    elif program in BUDGETS:
        if program == "least":
            budget = contenders.predicted_bytes(args.hashferry, job, processes)
        elif "least" in points[name]:
            budget = max(least["budget_bytes"] for least in points[name]["least"].values())
        else:
            raise RunError("run the program `least` first")
        solver = contenders.hashferry(args.hashferry, "--timeout", "5min", "--memory", str(budget))
        result, point = solver.solve(job, processes), {"budget_bytes": budget}
    else:
        # A second evaluation takes no more memory than the first.
        job["evaluations"], answer["evaluations"] = 1, answer["evaluations"][:1]
        result = contenders.mpi(args.mpi, program + " --combine" * (job["pattern"] == "zipf")).solve(job, processes)
        point = {"private_bytes": result["final_private_bytes"]["max"]}
    contenders.check(job, result, answer)
    return {"peak_rss_bytes": result["peak_rss_bytes"]["max"], **point, "seconds": round(result["seconds"]["wall"], 1)}


def misses(name: str, processes: int, point: dict[str, Any], half: dict[str, Any] | None) -> Iterator[str]:
    if point["peak_rss_bytes"] > ceiling_bytes(name, processes):
        yield "over the ceiling"
    if 2 * point["routing_bytes"] >= point["traffic_bytes"]:
        yield "routing is half the traffic or more"
    if not 1 <= point.get("predicted_bytes", point["peak_rss_bytes"]) / point["peak_rss_bytes"] <= 1.5:
        yield f"predicted at {point['predicted_bytes'] / MIB:.2f}"
    if half and half["peak_rss_bytes"] < LEAST_FALL * point["peak_rss_bytes"]:
        yield f"falls less than {LEAST_FALL} times"
    if half and half["machine_bytes_per_rank"]["total"] <= point["machine_bytes_per_rank"]["total"]:
        yield "the machine's total does not fall"


def report(points: Points) -> bool:
    """Prints a table in MiB, and returns whether all limits hold."""
    header = "job | P | worst rank | ceiling | fall from P/2 | machine's total a rank | routing / traffic"
    print(f"| {header} | MPI dense | MPI sparse | misses |\n| --- |{' --: |' * 8} --- |")
    all_hold = True
    for name, programs in points.items():
        ours = programs.get(OURS, {})
        for processes in sorted({int(p) for by_count in programs.values() for p in by_count}):
            cells, missed = [""] * 5, []
            if point := ours.get(str(processes)):
                half = ours.get(f"{processes / 2:g}")
                missed = list(misses(name, processes, point, half))
                cells = [
                    f"{point['peak_rss_bytes'] / MIB:.2f}",
                    f"{ceiling_bytes(name, processes) / MIB:.2f}",
                    f"{half['peak_rss_bytes'] / point['peak_rss_bytes']:.2f}" if half else "",
                    f"{point['machine_bytes_per_rank']['total'] / MIB:.2f}",
                    f"{point['routing_bytes'] / point['traffic_bytes']:.2f}",
                ]
            theirs = (programs.get(mode, {}).get(str(processes)) for mode in MPI_MODES)
            cells += [f"{peer['peak_rss_bytes'] / MIB:.0f}" if peer else "" for peer in theirs]
            print(f"| {name} | {processes:,} | {' | '.join(cells)} | {'; '.join(missed)} |")
            all_hold &= not missed
    return all_hold


def report_budgets(points: Points) -> bool:
    """Prints a table in MiB, and returns whether every peak is within its budget and falls as P doubles."""
    print("\n| job | budget | P | its size | worst rank | |\n| --- | --- | --: | --: | --: | --- |")
    all_hold = True
    for name, budget in itertools.product(points, BUDGETS):
        by_count = {int(count): point for count, point in points[name].get(budget, {}).items()}
        for processes, point in sorted(by_count.items()):
            size, peak, half = point["budget_bytes"], point["peak_rss_bytes"], by_count.get(processes // 2)
            holds = peak <= size and (not half or peak < half["peak_rss_bytes"])
            cells = f"{size / MIB:.2f} | {peak / MIB:.2f} | {'' if holds else 'miss'}"
            print(f"| {name} | {budget} | {processes:,} | {cells} |")
            all_hold &= holds
    return all_hold


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hashferry", default=contenders.RELEASE_BUILD, metavar="PROGRAM")
    parser.add_argument("--mpi", metavar="PROGRAM", help="the MPI baseline, for the programs dense and sparse")
    parser.add_argument("--programs", nargs="*", default=[OURS], choices=[OURS, *BUDGETS, *MPI_MODES], help="or none")
    parser.add_argument("--jobs", nargs="+", default=list(BYTES_PER_TERM), choices=BYTES_PER_TERM)
    parser.add_argument("-n", "--processes", nargs="+", type=int, default=PROCESSES)
    parser.add_argument("--data", type=Path, default=HERE / "memory.json", metavar="FILE")
    parser.add_argument("--plot", type=Path, metavar="FILE", help="such as docs/memory.svg; needs matplotlib")
    args = parser.parse_args()
    if not args.mpi and set(args.programs) & set(MPI_MODES):
        parser.error("dense and sparse need --mpi")

    points: Points = {name: {} for name in BYTES_PER_TERM}
    points |= json.loads(args.data.read_text()) if args.data.exists() else {}
    has_failed = False
    for processes, name, program in itertools.product(args.processes, args.jobs, args.programs):
        if program in MPI_MODES and name.startswith("ising"):
            continue
        try:
            point = measure(args, points, name, program, processes)
        except RunError as error:
            print(f"{name}, {program}, P = {processes}: {error}", file=sys.stderr)
            has_failed = True
            continue
        print(f"{name}, {program}, P = {processes}: {point}", file=sys.stderr)
        points[name].setdefault(program, {})[str(processes)] = point
        args.data.write_text(json.dumps(points, indent=1) + "\n")
    if args.plot:
        import memory_plot  # Only this needs matplotlib.

        memory_plot.draw(points, ceiling_bytes, args.plot)
    return int(not all([report(points), report_budgets(points)]) or has_failed)


if __name__ == "__main__":
    sys.exit(main())
