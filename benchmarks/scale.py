#!/usr/bin/env python3
"""Runs jobs on machines that are network namespaces of this host, and prints tables of the runs.

It needs root. Each run is checked and added to the results file at once, so steps can be taken one at a time. A later
run replaces an earlier one of the same kind in the tables. The exit status is 1 if a run fails or misses a limit.
"""

import argparse
import json
import signal
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import contenders
from cluster import report, sandbox, verdict
from cluster.plan import FAULTS, Plan, Record

RANKS_PER_MACHINE = 16
# About a rank's share of a machine with 4 GiB. Left to itself, each agent would count on all of the host's memory.
BUDGET = "230MiB"
LARGE_JOBS = ["zipf-90m", "ising-91m"]


def plans(args: argparse.Namespace) -> Iterator[Plan]:
    for processes in args.processes:
        for job in args.jobs:
            machines = args.machines or -(-processes // RANKS_PER_MACHINE)
            binary = args.hashferry.resolve()
            plan = Plan(
                args.step,
                job,
                processes,
                machines,
                args.round_trip,
                args.loss,
                str(binary),
                str(args.switch.resolve()),
                args.packet_us,
                ["--memory", BUDGET, "--timeout", args.timeout],
            )
            if args.step == "faults":
                spread = [number * (machines - 1) // len(args.faults) for number in range(len(args.faults))]
                yield replace(plan, victims=dict(zip(args.faults, args.victims or spread, strict=True)))
            elif args.step == "mpi":
                yield replace(plan, layers=args.layers, options=[*plan.options, "--no-commit"])
                for mode in args.modes:
                    yield replace(plan, layers=args.layers, program=mode, mpi=str(args.mpi.resolve()))
            else:
                yield plan


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=Path(__file__).with_name("scale.jsonl"), metavar="FILE")
    parser.add_argument("--hashferry", type=Path, default=Path(contenders.RELEASE_BUILD), metavar="PROGRAM")
    parser.add_argument("--switch", type=Path, default=Path(contenders.RELEASE_BUILD).with_name("slow-switch"))
    steps = parser.add_subparsers(dest="step", required=True)

    def add(name: str, purpose: str, jobs: list[str], processes: list[int]) -> argparse.ArgumentParser:
        step = steps.add_parser(name, help=purpose, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        step.add_argument("--jobs", nargs="+", default=jobs, help="of answers.json")
        step.add_argument("-n", "--processes", nargs="+", type=int, default=processes, help="values of P")
        step.add_argument("--machines", type=int, help=f"in place of one for {RANKS_PER_MACHINE} processes")
        step.add_argument("--round-trip", type=float, default=0.2, metavar="MS", help="added by the switch")
        step.add_argument("--packet-us", type=int, default=0, metavar="N", help="of its sender's core for each packet")
        step.add_argument("--loss", type=float, default=0.0, metavar="PERCENT", help="of the packets, each way")
        step.add_argument("--timeout", default="30s", help="hashferry's")
        step.add_argument("--limit", type=float, default=600, metavar="SECONDS", help="for each run")
        return step

    add("growth", "more machines for the same job", LARGE_JOBS, [512, 1024, 2048, 4096])
    faults = add("faults", "four faults in one run, once `growth` has run the same size", LARGE_JOBS, [4096])
    faults.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="in this order")
    faults.add_argument("--victims", nargs="+", type=int, help="a machine for each, but not the last one")
    faults.set_defaults(timeout="15s")
    add("width", "few processes on many machines", ["ising-91m"], [4096]).set_defaults(machines=1000, timeout="60s")
    add("slow", "a slow network that loses packets", LARGE_JOBS, [512]).set_defaults(round_trip=2.0, loss=0.1)
    mpi = add("mpi", "hashferry and the MPI baseline, on a job cut short", ["zipf-90m"], [512, 1024])
    mpi.add_argument("--mpi", type=Path, required=True, metavar="PROGRAM", help="see README.md")
    mpi.add_argument("--modes", nargs="*", default=["sparse --combine", "dense --combine"], help="the baseline's")
    mpi.add_argument("--layers", type=int, default=20, help="to keep")
    mpi.set_defaults(limit=240)
    steps.add_parser("report", help="runs nothing, and prints the tables")
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    records: list[Record] = list(map(json.loads, args.data.read_text().splitlines())) if args.data.exists() else []
    if args.step == "report":
        report.print_tables(records)
        return int(any(verdict.misses(record, records) for record in verdict.latest(records)))

    # Unlike the default action, an exception removes the state folders.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    has_missed = False
    for plan in plans(args):
        reference = verdict.undisturbed(records, plan.job, plan.processes, plan.machines)
        if plan.victims and not reference:
            raise SystemExit(f"faults are timed by a run without them: run `growth` on {plan.job} at this size first")
        record = sandbox.run(plan, args.limit, reference)
        # Paths on this host say nothing to a reader of the results.
        for program in ("binary", "switch", "mpi"):
            del record["plan"][program]
        records.append(record)
        with args.data.open("a") as data:
            print(json.dumps(record), file=data)
        misses = verdict.misses(record, records)
        has_missed |= bool(misses)
        outcome = "; ".join(misses) or "all is well"
        print(
            f"{plan.job}, {plan.program}, P = {plan.processes}, {record['wall_seconds']:.0f} s: {outcome}", flush=True
        )
    report.print_tables(records, args.step)
    return int(has_missed)


if __name__ == "__main__":
    sys.exit(main())
