#!/usr/bin/env python3
"""Times hashferry and its peers in turn on the same cores, checks every answer, and prints Markdown tables.

A cell is the median and range of the runs, in seconds. A ratio above 1 means that hashferry is faster. An evaluation
is the job's last, since monoprop's first is slower than the rest. The first lap tries each of a peer's settings, and
the others repeat those that were the fastest at building and at evaluating. Rows whose peer is not given are left out.
"""

import argparse
import fnmatch
import json
import shlex
import statistics
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import contenders
import shapes
from contenders import Contender, Result, RunError, check, hashferry, named_job
from shapes import Job

# Every run of a row, by setting.
Runs = dict[str, list[Result]]

OURS = "hashferry"
TINY_SECONDS = {8: 0.3, 4096: 10.0}
TINY_JOBS: dict[str, Job] = {
    "synthetic": {"kind": "synthetic", "pattern": "uniform", "terms": 1000, "layers": 10, "one_in": 5},
    "pauli": {
        "kind": "pauli",
        "qubits": 2,
        "observable": [{"pauli": "Z1", "coefficient": 1.0}],
        "gates": [{"pauli": string, "parameter": 0} for string in ("X1", "Z0 Z1", "Y0", "Y1")],
        "parameters": [0.6],
    },
}
PHASES: dict[str, Callable[[Result], float]] = {
    "build": lambda result: result["seconds"]["build"],
    "evaluation": lambda result: result["seconds"]["evaluations"][-1],
}


def times(results: list[Result], phase: Callable[[Result], float]) -> list[float]:
    return [phase(result) for result in results]


def wall(result: Result) -> float:
    return float(result["seconds"]["wall"])


def cell(seconds: list[float]) -> str:
    return f"{statistics.median(seconds):.3g} ({min(seconds):.3g}-{max(seconds):.3g})"


def verdict(ratio: float, is_met: bool) -> str:
    return f"{ratio:.2f}" if is_met else f"**{ratio:.2f} miss**"


@dataclass
class Race:
    """hashferry against a peer, phase by phase."""

    HEADER = "job | build | peer | ratio | evaluation | peer | ratio | targets | peer's setting"

    job: Job
    processes: int
    ours: Contender
    peers: list[Contender]
    # The least ratios, for the build and for an evaluation.
    targets: tuple[float, float]

    def measure(self, laps: int) -> Runs:
        runs: Runs = {OURS: []}
        peers = self.peers
        for _ in range(laps):
            runs[OURS].append(self.ours.solve(self.job, self.processes))
            for peer in peers:
                runs.setdefault(peer.setting, []).append(peer.solve(self.job, self.processes))
                check(self.job, runs[OURS][-1], runs[peer.setting][-1])
            fastest = [min(peers, key=lambda peer: phase(runs[peer.setting][0])) for phase in PHASES.values()]
            peers = [peer for peer in peers if peer in fastest]
        repeated = [OURS, *(peer.setting for peer in peers)]
        return {name if name in repeated else f"tried {name}": results for name, results in runs.items()}

    def cells(self, runs: Runs) -> list[str]:
        cells, settings = [], []
        for phase, target in zip(PHASES.values(), self.targets, strict=True):
            ours = times(runs[OURS], phase)
            rivals = {peer.setting: times(runs[peer.setting], phase) for peer in self.peers if peer.setting in runs}
            setting, theirs = min(rivals.items(), key=lambda rival: statistics.median(rival[1]))
            ratio = statistics.median(theirs) / statistics.median(ours)
            cells += [cell(ours), cell(theirs), verdict(ratio, ratio >= target)]
            settings.append(setting)
        targets = ", ".join(f"{target:g}" if target else "none" for target in self.targets)
        return [*cells, targets, "; ".join(dict.fromkeys(settings))]


@dataclass
class CommitCost:
    """A whole job with its commits, against the longer of the job without them and the disk's time for their bytes."""

    HEADER = "whole job | with commits | `--no-commit` | MiB written | disk alone | cost, at most 1.15"

    job: Job
    processes: int
    committing: Contender
    not_committing: Contender

    def measure(self, laps: int) -> Runs:
        runs: Runs = {OURS: [], "no commit": [], "disk": []}
        for _ in range(laps):
            runs[OURS].append(self.committing.solve(self.job, self.processes))
            runs["no commit"].append(self.not_committing.solve(self.job, self.processes))
            check(self.job, runs[OURS][-1], runs["no commit"][-1])
            runs["disk"].append({"seconds": {"wall": contenders.disk_seconds(runs[OURS][-1]["disk_bytes_written"])}})
        return runs

    def cells(self, runs: Runs) -> list[str]:
        ours, bare, disk = (times(runs[name], wall) for name in (OURS, "no commit", "disk"))
        written_mib = statistics.median(result["disk_bytes_written"] for result in runs[OURS]) / 2**20
        cost = statistics.median(ours) / max(statistics.median(bare), statistics.median(disk))
        return [cell(ours), cell(bare), f"{written_mib:,.0f}", cell(disk), verdict(cost, cost <= 1.15)]


@dataclass
class Tiny:
    """From launch to exit, when there is next to nothing to do."""

    HEADER = "tiny job | launch to exit | limit | share of the limit"

    job: Job
    processes: int
    program: str

    def measure(self, laps: int) -> Runs:
        answer = contenders.reference(self.program, self.job)
        results = [hashferry(self.program).solve(self.job, self.processes) for _ in range(laps)]
        for result in results:
            check(self.job, result, answer)
        return {OURS: results}

    def cells(self, runs: Runs) -> list[str]:
        seconds, limit = times(runs[OURS], wall), TINY_SECONDS[self.processes]
        share = statistics.median(seconds) / limit
        return [cell(seconds), f"{limit:g}", verdict(share, share <= 1)]


Row = Race | CommitCost | Tiny


def race(args: argparse.Namespace, job: Job, processes: int, over_tcp: bool = False, skips_first: bool = False) -> Race:
    """Each workload against its own peer. Only MPI stores nothing and is met on equal terms: `pauli` commits."""
    if job["kind"] == "pauli":
        command = shlex.split(args.monoprop or "")
        peers = [contenders.monoprop(command, pares, skips_first) for pares in (False, True) if command]
        # With a slope floor, small angles would get pairs that monoprop does not make.
        return Race(job | {"slope_floor": 0, "errors": False}, processes, hashferry(args.hashferry), peers, (2, 4))
    peers = contenders.mpi_modes(args.mpi, job, processes, over_tcp) if args.mpi else []
    ours = hashferry(args.hashferry, "--no-commit", *["--tcp"] * over_tcp)
    return Race(job, processes, ours, peers, (2, 2) if over_tcp and job["pattern"] != "xor" else (1, 1))


def rows(args: argparse.Namespace) -> Iterator[tuple[str, Row]]:
    program, processes = args.hashferry, args.processes
    for name in ("ising-10m", "ising-91m"):
        job = named_job(program, name)
        # A third point leaves a later evaluation even where monoprop has no memory for the first.
        job["evaluate_at"].append([0.72, 1.38])
        yield f"pauli/{name}", race(args, job, processes, skips_first=name == "ising-91m")
    for link in ("tcp", "shm"):
        for name in (f"{pattern}-{size}" for pattern in ("uniform", "zipf", "xor") for size in ("9m", "90m")):
            yield f"{link}/{name}", race(args, named_job(program, name), processes, over_tcp=link == "tcp")
    for count in (processes, max(processes * 3 // 4, 1)):
        for name, job in shapes.draw(args.seed).items():
            yield f"shape/{name}/{count}", race(args, job, count)
    first = [Contender("baseline commit", hashferry(args.baseline, "--no-commit").solve)] if args.baseline else []
    # The baseline's time is linear in the layers, so a twentieth of them keeps the row to minutes.
    job = named_job(program, "uniform-90m") | {"layers": 250, "evaluations": 1}
    yield "baseline/uniform-90m/4096", Race(job, 4096, hashferry(program, "--no-commit"), first, (0, 5))
    bare = hashferry(program, "--no-commit")
    for group in ("commits", "commits-kept"):
        for name in ("ising-10m", "ising-91m", "uniform-9m", "uniform-90m", "zipf-90m", "xor-90m"):
            committing = hashferry(program, keeps_folder=group == "commits-kept")
            yield f"{group}/{name}", CommitCost(named_job(program, name), processes, committing, bare)
    # As they stand, these may end before their first image is due. A job that just outlasts that pays the most.
    for name in ("uniform-90m", "zipf-90m", "xor-90m"):
        job = named_job(program, name) | {"evaluations": 5}
        yield f"commits-longer/{name}", CommitCost(job, processes, hashferry(program), bare)
    for count in TINY_SECONDS:
        for name, job in TINY_JOBS.items():
            yield f"tiny/{name}/{count}", Tiny(job, count, program)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hashferry", default=contenders.RELEASE_BUILD, metavar="PROGRAM")
    parser.add_argument("--mpi", metavar="PROGRAM", help="the MPI baseline, built with Open MPI")
    parser.add_argument("--monoprop", metavar="COMMAND", help="an interpreter and the script that drives monoprop")
    parser.add_argument("--baseline", metavar="PROGRAM", help="hashferry, built from commit b18c54b")
    parser.add_argument("--only", nargs="+", default=["*"], metavar="ROW", help="such as 'tcp/*-9m' 'shape/*small*'")
    parser.add_argument("--list", action="store_true", help="name the rows, and run nothing")
    parser.add_argument("-n", "--processes", type=int, default=min(16, len(contenders.CORES)))
    parser.add_argument("--laps", type=int, default=3, help="runs of each program (default 3)")
    parser.add_argument("--seed", type=int, default=1, help="draws the jobs of the shape rows")
    parser.add_argument("--json", type=Path, metavar="FILE", help="keep every run's result here")
    return parser.parse_args()


def main() -> int:
    args = arguments()
    chosen = {
        name: row
        for name, row in rows(args)
        if any(fnmatch.fnmatch(name, pattern) for pattern in args.only)
        and not (isinstance(row, Race) and not row.peers)
    }
    if not chosen:
        sys.exit("No row matches --only and has its peer. --list names the rows for the peers that are given.")
    if args.list:
        print("\n".join(chosen))
        return 0

    tables: dict[str, list[str]] = {}
    kept: dict[str, Runs] = {}
    for name, row in chosen.items():
        try:
            kept[name] = row.measure(args.laps)
            cells = row.cells(kept[name])
        except RunError as error:
            print(f"{name}: {error}", file=sys.stderr)
            cells = ["**failed**"]
        line = f"| {' | '.join([name, *cells])} |"
        print(line, file=sys.stderr)
        tables.setdefault(row.HEADER, []).append(line)
        if args.json:
            args.json.write_text(json.dumps(kept))
    for header, lines in tables.items():
        print(f"\n| {header} |", "|---" * (header.count("|") + 1) + "|", *lines, sep="\n")
    return int(len(kept) < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
